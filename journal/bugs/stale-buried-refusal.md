# An approved workflow committed on a refusal from before another workflow's commit

## How it showed

A tester of the gateway's fixes found it, with no fault and no other program. Ann was refused ten rooms with "only 8 left", and booked three. While she waited for her second yes, Bob booked four and committed.
Ann was then told "only 4 left", and declined. The check of that decline told her "only 8 left" again, and she committed a mail that said so.

## Cause

The gateway kept her first refusal, in order to [repeat the call in place](approved-after-a-refusal.md). It did not drop that when her calls were yielded to Bob.
The hotel allows one booking for each guest, so a later repeat was refused as the one before the wait had been, and was taken for proof.

## Fix

No refusal is kept over a wait, and no call is repeated in place: see [repeat-in-place-hides-changes](repeat-in-place-hides-changes.md).

## Tests

`TestARefusalFromBeforeAnotherWorkflowsCommitDoesNotComeBack` in `internal/gateway`.

## Cost

[asked-again-after-a-refusal](asked-again-after-a-refusal.md) is open again.

## The attempt to break it

A tester ran the finder's script, which now passes. Rival workflows then shared hotels through pauses, 1,076 approvals and 30 kills. All 2,912 commits replayed in epoch order, and each of 779 declines matched a committed state.
