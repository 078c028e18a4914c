# refund-waits-for-neighbour: a refund waited unseen behind an unanswered call on another resource

## How it showed

An attempt charged `card/1`, opened `card/2`, and then charged `card/2`, which never answered. After the abort, the refund of `card/1` waited for that answer, and nothing was parked.
It did so too if the attempt still owed an undo from a repair.

## Cause

The first fix of [refund-waits](refund-waits.md) let undos pass only an unanswered call that overlapped no other.

## Fix

The refund must wait, since the opening of `card/2` took effect later at the same service, and must be undone first. What was wrong is that nobody was told.
The present fix of refund-waits lists the call whatever it overlaps, and the refund goes once the call is answered or settled.

## Tests

`TestARefundDoesNotWaitUnseenForACallOnOtherResources`, `TestARefundDoesNotWaitUnseenForACallOfALongAttempt` and `TestARefundBehindAnUndoThatIsOwedDoesNotWaitUnseen` in `internal/txn`.
The first two wanted the refund to pass the call, which the promised order forbids. They now want the call to be listed, and the refund to follow an operator's word.

## Cost

As for refund-waits.

## The attempt to break it

In a tester's load of 13,857 undos, the order within each service held. Overlapping resources were only read.

## Who found it

A developer found it, while fixing or attacking related code.
