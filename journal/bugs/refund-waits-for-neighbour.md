# refund-waits-for-neighbour: a refund waits behind an unanswered call on another resource

**Open.** This is what remains of [refund-waits](refund-waits.md). It delays an undo, and loses none.

## How it showed

An attempt charges `card/1`, opens `card/2`, and then charges `card/2`, which never answers. After the abort, the refund of `card/1` waits for that answer.
It also waits if the unanswered call overlaps no other, but the attempt still owes an undo from a repair, or has so many unanswered calls that over 65,536 pairs would have to be compared.

## Cause

Undos are ordered by keys: their service, and the first segment of each resource. The opening of `card/2` must be undone after the charge that overlaps it, and the refund shares both its keys with that undo.

## Fix

There is none yet. Giving every unanswered call's undo no keys was tried. It lets the undos go on, but it undoes `order/1` before `order/1/line`, so `unanswered_call_holds_up_no_refund_of_its_tool` fails.
A fix must let the refund pass the undo of a call that is known to have taken effect at the same service, which I12 forbids. For an undo that is already owed, the attempt keeps only a count, and not the resources.

## Tests

`TestARefundWaitsForNoUnansweredCallOnOtherResources` in `internal/txn`, which is marked as expected to fail.

## Cost

The refund waits until the service answers the call, or the call is parked and an operator settles it.
