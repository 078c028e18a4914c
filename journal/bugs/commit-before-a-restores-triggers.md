# commit-before-a-restores-triggers: Sluice commits while a restore has yet to make its unique indexes and triggers

**Fixed.** Found by a model that tested the operator's tools from outside.

A dump with every commit is restored by a plain `pg_restore --clean`. While that builds a large table's index, two sales commit. One takes a seat that was sold, past a unique index that does not exist yet, and `pg_restore` then fails to make that index. Neither fires the trigger that writes its bill. Nothing is parked.
This is what remains of [commit-during-a-restore-is-lost-silently](commit-during-a-restore-is-lost-silently.md).

**Promise.** D15 (a broken constraint aborts the workflow), D14f (a trigger sees every write) and B1.

**Cause.** `restoredSQL` in `pgdriver/floor.go` takes the primary keys of Sluice's tables for the end of a restore. A restore makes primary keys first, then all other indexes, which is often most of its time, and then triggers and foreign keys.

**Fix.** A constraint on Sluice's tables has the session that loads them take an advisory lock, and nothing commits until that session ends (`pgdriver/restore.go`). That was written for restores into existing tables. It mends this too, since the same session goes on to make the indexes and triggers.
The finder proposed another sign, an object that a restore makes after the triggers, such as a policy. That would miss a restore of data alone.
By reading, the lock misses a restore whose `--section=post-data` runs in a later session.

**Test.** `TestNothingCommitsWhileADumpIsBeingRestored`, whose case "before the triggers" pauses after the primary keys, and the script `admitted/commit-before-a-restores-triggers.py`.

**Cost.** Commits wait until the restore has built every index.
