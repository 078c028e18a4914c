# cancel-drops-an-unread-refusal: a cancelled stage takes the news of a refused booking with it

**Fixed.** Found by a model that tested the operator's tools from outside.

A workflow charges and books. Its stage waits for a worker that is down. The booking is refused, and is given up since the stage will hear of it. The stage is then cancelled. The charge stands with no booking, and nothing is parked. Neither `submissions show`, `why` nor `cancel` mentions the refusal.
If the cancellation comes a moment before the refusal, the booking is parked. This is what remains of [failing-stage-drops-the-alarm](failing-stage-drops-the-alarm.md).

**Promise.** D45f (told to code or parked) and D10.

**Cause.** `Machine.cancel` in `txn/stage.go` does not ask `EndsUnread`.

**Fix.** Such a cancellation parks the stage with the refusal, and fails with that text. A second one ends it. That holds even if an attempt has read of the refusal, since none has committed anything about it.

**Test.** The script of this name, which CI plays.

**Cost.** One more command for the operator.

**The attempt to break it,** by a model that had not written it. Cancelling a running stage parked it, and a second cancellation ended it. One sluice abort did both and showed no refusal: abort-drops-an-unread-refusal.
