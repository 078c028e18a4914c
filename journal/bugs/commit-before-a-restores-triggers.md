# commit-before-a-restores-triggers: Sluice commits while a restore has yet to make its unique indexes and triggers

**Open.** Found by a model that tested the operator's tools from outside.

A dump with every commit is restored by a plain `pg_restore --clean`. While that builds a large table's index, two sales commit. One takes a seat that was sold, past a unique index that does not exist yet, and `pg_restore` then fails to make that index. Neither fires the trigger that writes its bill. Nothing is parked.
This is what remains of [commit-during-a-restore-is-lost-silently](commit-during-a-restore-is-lost-silently.md).

**Promise.** D15 (a broken constraint aborts the workflow), D14f (a trigger sees every write) and B1.

**Cause.** `restoredSQL` in `pgdriver/floor.go` takes the primary keys of Sluice's tables for the end of a restore. A restore makes primary keys first, then all other indexes, which is often most of its time, and then triggers and foreign keys.

**Proposed rule.** The sign of a finished restore is something of Sluice's that a restore makes after triggers and foreign keys, such as a policy.

**Test.** The script `admitted/commit-before-a-restores-triggers.py` is expected to fail.
