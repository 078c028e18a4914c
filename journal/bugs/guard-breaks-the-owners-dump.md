# guard-breaks-the-owners-dump: only a superuser can restore all of a dump that has the guard

**Open.** Found by a model that tried to break the fixes of promises.

One role owns a database and is Sluice's role. After a superuser has installed the guard, its `pg_dump` fails with "permission denied for sequence kept_id_seq". A dump with `--schema=public` succeeds, but its restore to a new database stops with "schema sluice_guard does not exist".

**Cause.** `GuardStatements` in pgdriver's `guard.go` grants nothing on the table's sequence, and the table only to Sluice's role. The tables' triggers also depend on another schema. By reading, only a superuser could restore the event triggers.

**Partly fixed.** Every role may now read the table and its sequence, so the dump succeeds. The triggers now call functions in their tables' own schemas, which do nothing without the guard, so a dump by schema is restored too (`TestTheTriggersOutliveTheGuard`).
A plain role's restore of the whole database still fails at the two event triggers, which stops it under `ON_ERROR_STOP` or `--single-transaction`.

**What failed.** `pg_dump` leaves out the members of an extension, so an event trigger was added to a trusted one. The owner's restore then succeeded. But a superuser's restore also had no event trigger, and said nothing.
That would trade an error for [a booking that a migration can park](unguarded-migration-parks-a-booking.md).

A second attempt, in plain SQL, added a materialized view that makes the event trigger when a restore refreshes it. The owner's restore succeeded, and a superuser's had its trigger.
But a superuser could no longer restore a `--clean` dump over the database: "cannot drop function sluice_guard.keep_schema() because other objects depend on it". A dump does not drop what it leaves out.

**Test.** `admitted/guard-breaks-the-owners-dump.py` is expected to fail.
