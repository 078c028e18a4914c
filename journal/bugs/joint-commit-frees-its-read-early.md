# joint-commit-frees-its-read-early: a closed account gets its order, with no booking

**Fixed.** Found by a model that read the manual for unsafe defaults.

**How it showed.** A workflow read an open account in one database, and put an order in another. Another program closed the account, and then deleted its orders. The order came after both.

**Cause.** A row's lock ended with its own database's transaction. A coordinator commits first, and a participant that had only read rolled back before the decision.

**Fix.** A [lock holder](../reads-outlast-writes.md) locks such rows once more, and ends last. A database that cannot prepare one refuses the workflow, with nothing applied.

**Test.** `TestAJointCommitKeepsItsReadsLocked`, and `record/joint_commit_frees_its_read_early.py`.
