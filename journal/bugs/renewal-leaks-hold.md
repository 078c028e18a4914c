# A renewal left a hold that nobody used

## How it showed

A hold was made again, and the answer was lost. The purchase went with the old hold, and the new one reserved a second seat for its whole lifetime. An old hold stayed too, if its undo failed for a moment.

## Cause

So as not to hold up the purchase, the outbox dropped a renewal as soon as a relay handed it back.

## Fix

Such a renewal now goes on by itself, and the purchase does not wait for it. The hold that it has made goes to the purchase if that is still waiting, and is otherwise undone. The undo of an old hold is tried until the next renewal is due, when that hold has expired.

A hold is still left to expire if a request for the purchase may have used it, if its undo names no id, or if its service cannot say whether it was made.

## Tests

`TestAHoldWhoseAnswerWasLostIsUndoneAfterItsPurchaseHasGoneWithoutIt` and `TestTheUndoOfAnOldHoldOutlastsAFailure` in `internal/txn`. `TestAHoldThatNobodyWaitsForIsAskedForAgainOnlyIfItsUndoCanNameIt` in the relay.

## Cost

One new field, at level 3.

## The attempt to break it

The simulator's seeds from 7·10^12 on lose a carrier's answers for seconds on end, and want every renewal that made a hold to be carried to its answer. With this fix taken out, one of the first 200 seeds fails.
With it, no seed leaked a hold. A case by hand found [renewal-without-an-id](renewal-without-an-id.md).

## Who found it

A developer found it, while fixing or attacking related code.
