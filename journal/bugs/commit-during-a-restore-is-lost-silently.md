# commit-during-a-restore-is-lost-silently: a deposit commits while a dump is being restored, and is lost unnoticed

**Fixed.** Found by a model that tried to break the fixes of lost commits.

A dump that has every commit is restored on a running server. Tables load in the order of their names, so `sluice_progress` is back while `wallets` is empty. A bufferable `UPDATE` then matches no row, commits and mails. Ann ends with 31 cents of 531, and nothing is parked. A plain `pg_restore --clean` with one large table shows it too.

**Cause.** Only `Driver.Prove` in `pgdriver/floor.go` asks `restoredSQL`. A lane checks only its count and `proofFor`, which hold as soon as Sluice's own rows are loaded. `tendDatabase` ignores the `Retry` that `Prove` gives it.

**Fix.** Every transaction of a lane, a subordinate or a statement checks that Sluice's tables have their indexes, which a restore makes after it has loaded all rows.

That missed a restore into tables that exist, as with `--data-only`, or when a gateway has made them in the empty database. For those, Sluice's tables have a `CHECK` that refuses nothing.
In a session with a dump's settings it takes an advisory lock, which lasts until that session ends, and each transaction tries that lock (`pgdriver/restore.go`).

| another way | why not |
| --- | --- |
| a trigger | `--disable-triggers` turns it off |
| look for `pg_restore` or `psql` among the sessions | An idle `psql`, or the restore of an unrelated table, would stop all commits |
| a row that holds its own `xmin` | It shows that a restore has begun, and not when that is over |

A gateway adds the constraint to tables of 0.3.0 if its role owns them. A restore that loads each table in a session of its own is noticed only until those of Sluice's tables end.

**Test.** `TestNothingCommitsWhileADumpIsBeingRestored`, and the script `databases/commit_during_a_restore_is_lost_silently.py`.

**Cost.** One query of `pg_class` in each transaction, which tries two advisory locks. A first version kept those, and `TestAScriptResetsAfterAnyCodeThatNeedsIt` found them. A statement with no floor makes one more round trip. Neither was measured.

**The attempt to break it,** by a model that had not written it. Committed while pg_restore --clean was building a secondary index. Broken: commit-before-a-restores-triggers.

**Another attempt,** by another such model. Tables of 0.3.0 worked with a role that does not own them, also with a gateway of 0.3.0 put back; such a role then loses a commit in a data-only restore, as the changelog says. Reads, a SQL snapshot, a decline, a take and a booking all waited for a paused restore. A dump that lacks Sluice's tables: dump-without-own-tables-hides-a-loss.
