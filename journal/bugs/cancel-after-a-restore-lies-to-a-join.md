# cancel-after-a-restore-lies-to-a-join: a join saw `FAILED` for a child that had committed in the lost time

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** The guide said to cancel the stages that had run. The join of one such child then committed on a failure that never was. A retry would have billed twice.

**Cause.** An operator had no word for "it has committed", and every cancellation was told as a failure.

**Fix.** `sluice submissions done` ends a submission as committed, with a result. It is taken only from an operator, and only for a submission that a restore has left in doubt. If such a child is cancelled, its join sees `PENDING`, which says that it may have taken effect. Refusing the cancellation was rejected, since a workflow may have to be stopped whether or not it has run.

**Test.** `TestAJoinIsToldNoMoreOfARestoredChildThanIsKnown`.

**Cost.** A join without a timeout can now see `PENDING`.

**The attempt to break it,** by a model that had not written it. Gave done twice, signalled again after it, and cancelled a woken child that has a handler: the join was told the truth, as it was with a home. With a backup of 0.3.0 it still sees FAILED until upgrade finish.

**Another attempt,** by another such model. Followed the runbook's table in order for a child that was open at the backup, and said done of a scheduled run. Broken: kept-call-hides-a-restores-doubt and done-is-refused-for-a-restored-tick.
