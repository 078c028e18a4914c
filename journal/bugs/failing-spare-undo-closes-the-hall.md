# failing-spare-undo-closes-the-hall: others waited for the undo of a hold that had long run out

## How it showed

A tester found it while attacking the fix of [refused-for-a-neighbours-old-hold](refused-for-a-neighbours-old-hold.md), which had caused it. A hold lasted 4 s, and was made again once before its purchase was delivered.
The venue answered the undo of the old hold with 503, or with 404 once that had expired. Another workflow on the hall still waited after 50 s, and nothing was parked.

## Cause

A purchase lingered for as long as it had a renewal, and a loose undo was resent for `retry_for` or `key_lifetime`. Such a late undo could also [release somebody else's seat](put-off-undo-releases-a-neighbours-seat.md).

## Fix

The undo of a spare hold has that hold's end as its `hold_expires_wall_ms`, so no relay sends it from then on, less the service's `clock_error`. The outbox drops it once the hold must have run out,
wherever it is queued and whichever relay has it (`addSpareUndo` in `txn/outbox/linger.go`). The end of a workflow's own hold counts from its first request, and that of a later hold from its answer.

The first form counted every hold from its first request. It left a hold in `TestAHoldThatOutlivesItsIntentIsUsedOrUndone`, whose request had been turned away for 34 s, so that the hold was much younger than it seemed.

Two related bugs are open: [a failing request for a hold](failing-spare-request-closes-the-hall.md), and [the other late undos](late-undo-releases-a-neighbours-seat.md).

## Tests

`TestAFailingUndoKeepsNobodyWaitingOnceItsHoldHasRunOut` and `TestTheUndoOfASpareHoldIsNotSentOnceThatHasRunOut` in `internal/txn`, and the finder's script with both kinds of failing undo.

## Cost

A spare hold that a venue keeps for longer than its `lifetime` is not undone after that time. Each such undo takes one row in memory. No format changes, and renewals exist only at level 3.
