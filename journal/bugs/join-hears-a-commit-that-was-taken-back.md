# join-hears-a-commit-that-was-taken-back: after a recovery, a join sees `DONE` for a child that has failed

**Fixed.** Found by a model that tested the operator's tools from outside. It was a gap in the fix of [unconfirmed-commit-can-be-read](unconfirmed-commit-can-be-read.md).

**How it showed.** A leader that was cut off logged a child's commit. The majority aborted and refunded it, and was lost. After `sluice recover` the operator gave that commit up, and retried the child's join. The join saw `DONE`, and mailed a receipt.

**Cause.** The recovery applies the commit as it was logged, which tells the join. Giving it up put back only the records and the outcome. Nothing kept the join from being retried before the operator's word, either.

**Fix** (`txn/unconfirmed.go`). An unconfirmed commit remembers the joins that have heard of it. A recovery parks every stage, so only a retry can start one. That is refused until the notice is resolved, and `retry-all` passes over the join. A `give-up` tells the join `FAILED`.
No run can have seen the first answer: if the commit never reached a majority, neither did the grant after it.

**Considered, and not built.** To abort the join's seal, as for a run that reads a withheld record. Its runs would then see different things, and one could fail for good on the first answer.

**Tests.** `join_hears_a_commit_that_was_taken_back.py` and `TestAJoinHearsWhatBecomesOfItsChildsUnconfirmedCommit` fail without the fix.

**Cost.** A field in a row of level 5.
