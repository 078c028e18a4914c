# retry-all-drops-an-unread-refusal: `retry-all` ends the only alarm of a refused booking

**Fixed.** Found by a model that tested the operator's tools from outside.

A workflow charges and books, and its stage only archives. The booking is refused and given up, so the stage is parked. The operator mends a bug in another workflow, and runs `sluice submissions retry-all`. The stage commits. The charge stands with no booking, and nothing is parked. The command prints each row's last reason, but only once it has retried it.
After a restore the guide to stages even prescribes repeating `retry-all` as stages are parked.

**Promise.** B2, D10 and D45f. The runbook has the same rule for [a call that was given up](retry-all-lifts-a-given-up-calls-guard.md): only `retry ID` is the operator's word.

**Cause.** `Table.RunNow` in `txn/submissions/states.go` clears `UnreadRefusal` since "the operator has read it", and is not told of `InBulk`.

**Fix.** A retry in bulk leaves `UnreadRefusal`. A stage whose code now reads of the refusal commits, and any other is parked again.

**Test.** The script of this name, which CI plays.

**Cost.** None.

**The attempt to break it,** by a model that had not written it. Stages with a refused and a dropped call were parked again after repeated retry-all.
