# commit-during-a-restore-is-lost-silently: a deposit commits while a dump is being restored, and is lost unnoticed

**Fixed.** Found by a model that tried to break the fixes of lost commits.

A dump that has every commit is restored on a running server. Tables load in the order of their names, so `sluice_progress` is back while `wallets` is empty. A bufferable `UPDATE` then matches no row, commits and mails. Ann ends with 31 cents of 531, and nothing is parked. A plain `pg_restore --clean` with one large table shows it too.

**Cause.** Only `Driver.Prove` in `pgdriver/floor.go` asks `restoredSQL`. A lane checks only its count and `proofFor`, which hold as soon as Sluice's own rows are loaded. `tendDatabase` ignores the `Retry` that `Prove` gives it.

**Fix.** Every transaction of a lane, a subordinate or a statement checks that Sluice's tables have their indexes, which a restore makes after it has loaded all rows. That does not notice a restore into tables that already exist, such as one with `--data-only`.

**Test.** The script `databases/commit_during_a_restore_is_lost_silently.py`.

**Cost.** One query of `pg_class` in each transaction. A statement with no floor makes one more round trip. Neither was measured.

**The attempt to break it,** by a model that had not written it. Committed while pg_restore --clean was building a secondary index. Broken: commit-before-a-restores-triggers.
