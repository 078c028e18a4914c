# dump-without-own-tables-hides-a-loss: a loss is not named, and statements hang, if the restored dump lacks Sluice's tables

**Fixed.** Found by a model that tried to break the fixes of lost commits from outside.

Ann takes a seat by a reversible statement. The operator drops the schema, and restores a dump that has only the user's tables, as one from before Sluice's first use has. Nothing is parked, `sluice replay` finds "nothing to replay", and each statement retries on "function sluice_unexpected() does not exist". A commit through the lane does get such a loss named.

**Promise.** D14e. The guide to services says that Sluice notices a loss "at the database's next use, or within about a second".

**Cause.** `Driver.Prove` in `pgdriver/floor.go` takes missing tables for a restore that is under way, and so never asks for an audit. A statement's proof fails with 42883, and `Driver.failed` has the tables made again only after 42P01. 341ee262 does the same. 0.3.0 also hangs there, on 42P01.

**Fix.** A proof that misses one of Sluice's own objects has missed the floor, so the database is audited, and the next request makes them again.
An idle gateway must not take every missing table for a loss, or each sound restore would need a replay. `checkOwnTables` in `pgdriver/restore.go` asks for the audit once the tables have been gone for a second while another table has an index, which a restore makes last.

**Test.** `TestADatabaseThatIsRestoredWithoutOurTablesIsBehind`, and the script `databases/dump_without_own_tables_hides_a_loss.py`.

**Cost.** In a database with no index at all, the loss is named only at its next use. A sound restore that leaves Sluice's tables missing for over a second, beside indexed tables that are not in its dump, now needs a replay.

**The attempt to break it,** by a model that had not written it. Dropped the schema beside another indexed one and restored a sound dump seconds later, with and without a commit in between, and then left only the user's tables. Every loss was named, and the replay repeated nothing.
