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

[A failing request for a hold](failing-spare-request-closes-the-hall.md) is a related bug. Such an undo is now [taken over, and no longer dropped](spare-hold-outlives-its-undo.md).

## Tests

`TestAFailingUndoKeepsNobodyWaitingOnceItsHoldHasRunOut` and `TestTheUndoOfASpareHoldIsNotSentOnceThatHasRunOut` in `internal/txn`, and the finder's script with both kinds of failing undo.

## Cost

A spare hold that a venue keeps for longer than its `lifetime` is not undone after that time. Each such undo takes one row in memory. No format changes, and renewals exist only at level 3.

## The attempt to break it

A tester ran the finder's script at 1a568505 with both kinds of failing undo, one of them with an added home. The other workflow waited for 1.1 s. The script of [the put-off undo](put-off-undo-releases-a-neighbours-seat.md) passed too.
Thirty purchases then waited for 20 s while most undos failed, answers were lost, and nodes were killed, at last all at once. With none, one and two added homes, each was made once, and a later read saw no spare hold. At 31b9ab33 that read saw one.
Some undos still arrived after their hold's end, by up to 1.1 s, where it was 3.7 s before.

The cost above is real, and reaches a commit. With a `lifetime` of 6 s at a venue that kept holds for 60 s, the spare hold stayed, and a later workflow committed on "sold out" with a place unsold. Nothing was parked.
That took releases that failed for 3 s, or a renewal that took 2.5 s, or only a `clock_error` of over a third of the lifetime. In the last two cases no undo was sent at all.
It happened in 4 of 4 runs, and in none of 4 at 31b9ab33. With failing releases and a true `lifetime`, the later workflow bought its place. So a `lifetime` that is too short is no longer harmless.
