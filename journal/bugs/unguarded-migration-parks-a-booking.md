# unguarded-migration-parks-a-booking: with no superuser, a migration still breaks a promise

**Open.** Found by a model that mended [migration-parks-a-booked-workflow](migration-parks-a-booked-workflow.md).

**How it showed.** The same story, in a database whose owner is no superuser. The migration does not call `drain_promises()`.

**Cause,** by reading. Only a superuser can make an event trigger.

**What failed.** A session held `ROW EXCLUSIVE` on the table, as it would while a promise is open. The `ALTER TABLE` waited, but the second pass's insert queued behind it. When the lock ended, the migration went first, and its check refused the insert.
The holder could make the insert itself, but must then commit, which frees the table for all other promises. Its lock also dies with its gateway.

No dependency keeps a check from being added. To refuse every promise without an event trigger would stop each shop that has no superuser.

**Test.** The script `admitted/unguarded-migration-parks-a-booking.py`, which CI expects to fail.
