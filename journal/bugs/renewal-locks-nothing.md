# Another workflow could take a seat while its hold was being made again

## How it showed

A hold named a hall as its resource, and its purchase named one seat. The committed purchase waited for longer than the hold's `lifetime`. Another workflow's hold on that hall went out at once,
and so could meet the gap between the undo of the old hold and the next, or be refused because the purchase had two holds. The first parks a committed purchase, and the second commits on a refusal that no serial order gives.
The documents say that other workflows wait meanwhile. A tester of the core found it by reading.

## Cause

A renewal takes no lock. It relies on its purchase, which is owed on its own resources. Those are the hold's only if the hold declares none.

## Fix

From level 3 a purchase whose hold can expire is also owed on the resources of that hold. It is not ordered by them, and its seal does not wait for them, so holds that commute cannot deadlock at their seals.

## Tests

`TestOthersWaitOnTheResourcesOfAHoldThatMayBeMadeAgain` in `internal/txn`.

## Cost

Reads and reversible calls on such a hold's resources wait until the purchase has been delivered, or settled by an operator if it is parked. That was already so for a hold with no resources of its own.
It is so for holds that commute too, which therefore go more slowly on one busy resource. A hold with `lifetime = "forever"` or `resources = []` is not affected.
In one run of 400 purchases in one hall, 16 at a time, the time went from 3.0 s to 6.4 s, and from 1.8 s to 2.8 s with holds that commute.

## The attempt to break it

A committed purchase whose commuting hold was being undone and made again kept another workflow waiting, in two runs of two. A workflow that waits for its decider does not, and loses its seat (stand-in-locks-nothing).
