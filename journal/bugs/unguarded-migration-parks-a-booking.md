# unguarded-migration-parks-a-booking: with no superuser, a migration breaks a promise

**Fixed** by a refusal. Found by a model that mended [migration-parks-a-booked-workflow](migration-parks-a-booked-workflow.md).

**How it showed.** The same story, in a database whose owner is no superuser. The migration does not call `drain_promises()`.

**Cause,** by reading. Only a superuser can make an event trigger.

**What failed.** A session held `ROW EXCLUSIVE` on the table, as it would while a promise is open. The `ALTER TABLE` waited, but the second pass's insert queued behind it. When the lock ended, the migration went first, and its check refused the insert.
The holder could make the insert itself, but must then commit, which frees the table for all other promises. Its lock also dies with its gateway.

Three more obstacles that an open promise could leave were built in SQL, and not in the driver. The table's owner, who was no superuser, then ran five migrations against each on PostgreSQL 18.

| obstacle | `ADD CHECK` | a unique index | a new trigger | `REVOKE INSERT` | a trigger's function is replaced |
| --- | --- | --- | --- | --- | --- |
| a view, and the promised row in a column of the table's type | passes | passes | passes | passes | passes |
| a temporary table that inherits from the table | refused | passes | passes | passes | passes |
| a prepared transaction that holds `ROW EXCLUSIVE`, and so outlives its gateway | waits | waits | waits | passes | passes |

None stops the last two, and the lock leaves the second pass queued behind the migration, as before. Nor can Sluice wait for a safe moment.
Until the call leaves, a history with a later migration is the same as one without, so it must send the call in both or in neither.

**Fix.** No promise is made without the event triggers, and the guard's SQL fails whole for a role that cannot make them. A shop with no such role gives its deciding tool a hold. See [a-whole-guard](../a-whole-guard.md).

**Test.** `TestAMigrationCannotBreakAPromise`, and `admitted/unguarded-migration-parks-a-booking.py`, which follows the refusal's advice.
