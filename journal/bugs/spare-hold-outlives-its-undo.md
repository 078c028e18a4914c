# A spare hold that outlasts its lifetime is never undone

This bug is open. It is a regression from 39154c70.

## How it showed

A venue kept holds for 60 s, and their declared `lifetime` was 6 s. A spare hold was never undone, and a later workflow committed on "sold out" with a place unsold. Nothing was parked or logged.
It took releases that failed for 3 s, or a renewal that took 2.5 s, or only a `clock_error` of over a third of the lifetime. It showed in four of four runs at 1a568505, and in none of four at 31b9ab33. A run with an exact `lifetime` passed.

It is also the likeliest cause of the five holds that [the outside check](../outside-check.md#the-last-whole-run) found without an undo. Each had less than `clock_error` left when it was replaced.

## Cause

`addSpareUndo` in `internal/txn/outbox/linger.go` stops the undo at the hold's declared end less `clock_error`, even if it names the hold's own id and would be safe later.

## What was tried

No change has been tried yet. It was considered to go on sending an undo that quotes the hold's answer. But `{@result.id}` and `{@result.seat}` look alike to Sluice, so that would again let [a late undo release a neighbour's seat](late-undo-releases-a-neighbours-seat.md).

## What is left to try

- Let a tool declare that its undo names one hold. Send such an undo until it is answered, apart from the purchase, so that [others' waiting stays bounded](failing-spare-undo-closes-the-hall.md). A workflow could still be refused while that undo fails.
- Park any other undo that is dropped, so that an operator sees it.

## Test

`TestASpareHoldThatOutlastsItsLifetimeIsUndone` in `internal/txn` shows the failing releases, and is expected to fail.

## Who found it

A tester found it.
