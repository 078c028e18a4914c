# trial-repeats-a-restored-stage: the outside check's operator has two stages run twice

**Fixed, in the check.** Sluice did as documented. Found by a model that ran the trial `stages`, with the seed 664322 on a busy host.

**How it showed.** Two stages, `booked/588` and `booked/589`, sent their reports again after the restore. Their parents' bookings were not repeated.

**Cause.** The trial's operator cancelled each restored submission that had run, ignored the answers, and then ran `retry-all`. In the backup, each of these two stages had been told that its parent's booking was refused, and had not yet committed.
A first cancellation of such a stage [parks it and fails](cancel-drops-an-unread-refusal.md). So both were still parked, and `retry-all` started them, 1.6 s after the operator had begun. Nothing ran before the operator's word.
A backup seldom catches a stage in those few milliseconds, unless the host is busy.

**Fix.** The operator does as [the guide](../../docs/stages.md#limits) says: `done`, with its result, for each that had committed, and a cancellation for the others. The trial fails if one of those words is refused.

**Test.** `TestDoneEndsARestoredStageWhoseCancellationIsRefused` shows the refused cancellation, and that `done` ends the stage.
