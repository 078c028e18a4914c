# joint-commit-frees-its-read-early: a closed account gets its order, with no booking

**Fixed.** Found by a model that read the manual for unsafe defaults.

**How it showed.** A workflow read an open account in one database, and put an order in another. Another program closed the account, and then deleted its orders. The order came after both.

**Cause.** A row's lock ended with its own database's transaction. A coordinator commits first, and a participant that had only read rolled back before the decision.

**Fix.** A [lock holder](../reads-outlast-writes.md) locks such rows once more, and ends last. A database that cannot prepare one refuses the workflow, with nothing applied.

The first lock holder had three flaws:

| how it showed | cause | fix |
| --- | --- | --- |
| A row of a table with a policy was free early, if another workflow's trigger had written it | A row that the holder skipped was taken for one that the policy hides | The intents go one at a time then too |
| A second cluster that shared the database which was read ended the first one's holder | Its own coordinator of that name had no decision, which counted as never | Only a database that knows the lane can end it, as for a subordinate |
| A standby that kept the read database waiting held up the lane once for each intent | The holder's failure was blamed on an intent | The database counts as absent |

**Test.** `TestAJointCommitKeepsItsReadsLocked`, those of `jointreads_faults_test.go`, and `record/joint_commit_frees_its_read_early.py`.
