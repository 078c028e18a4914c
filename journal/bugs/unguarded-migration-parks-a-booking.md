# unguarded-migration-parks-a-booking: with no superuser, a migration still breaks a promise

**Open.** Found by a model that mended [migration-parks-a-booked-workflow](migration-parks-a-booked-workflow.md).

**How it showed.** The same story, in a database whose owner is no superuser. The migration does not call `drain_promises()`.

**Cause,** by reading. Only a superuser can make an event trigger.

**What is left to try.** No fix has been tried. A session could hold a lock on the guarded tables while any promise is open.

**Test.** The script `admitted/unguarded-migration-parks-a-booking.py`, which CI expects to fail.
