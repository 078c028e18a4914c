# guard-breaks-the-owners-dump: `pg_dump` fails once the guard is installed

**Open.** Found by a model that tried to break the fixes of promises.

One role owns a database and is Sluice's role. After a superuser has installed the guard, its `pg_dump` fails with "permission denied for sequence kept_id_seq". A dump with `--schema=public` succeeds, but its restore to a new database stops with "schema sluice_guard does not exist".

**Cause.** `GuardStatements` in pgdriver's `guard.go` grants nothing on the table's sequence, and the table only to Sluice's role. The tables' triggers also depend on another schema. By reading, only a superuser could restore the event triggers.

**Partly fixed.** Every role may now read the table and its sequence, so the dump succeeds. Only a superuser can restore its event triggers, and a dump by schema must still name `sluice_guard`.

**Test.** `admitted/guard-breaks-the-owners-dump.py` is expected to fail.
