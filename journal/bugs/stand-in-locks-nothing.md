# Another workflow could take a seat while the hold of an intent was being made again

## How it showed

A workflow held the last seat of a hall, and its payment, which decided the commit, met an outage. Its hold expired, and was undone to be made again. Another workflow's hold, which commuted with it, took the seat in between.
The first workflow paid and committed, and its purchase was parked. A tester of holds found it.

## Cause

[A purchase is owed on the resources of its hold](renewal-locks-nothing.md), but the stand-in that has the hold during an intent was owed on nothing. Only the call's own lock was left, which lets in a call that commutes.

## Fix

When an intent gets a stand-in, it reserves the hold's resources until its verdict, as it does those of its held calls. After a yes the purchase is owed on them. Stand-ins exist only at level 3.
The reservation is the intent's and not the stand-in's, so that an attempt which is repaired after its verdict never waits for its own stand-in.

## Tests

`TestOthersWaitOnTheResourcesOfAHoldThatIsMadeAgainDuringAnIntent` in `internal/txn`.

## Cost

Holds that commute wait for the verdict of an intent whose hold has used half of its lifetime.

## The attempt to break it

Read the fix for pins that leak or are missed, and found none. In one run of the finder's deciding case the second workflow waited, and the first got its seat.
