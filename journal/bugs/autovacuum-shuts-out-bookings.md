# autovacuum-shuts-out-bookings: no booking that read a table was made while that was vacuumed

**Fixed** before any release. Found by reading, and then reproduced: with a slow autovacuum, a preparation was busy for the whole minute of its test.

**Cause.** A promise locks the tables of its SQL reads in `SHARE` mode, which conflicts with a vacuum. PostgreSQL cancels an autovacuum for a session that has waited for `deadlock_timeout`, and a preparation gives up far sooner.

**Fix.** After such a failure, one other session looks for an autovacuum on the table, and waits for it in `SHARE UPDATE EXCLUSIVE` mode (`pgdriver/promisevacuum.go`). The table's writers pass that, where a longer wait for `SHARE` would stop them for a second.
It waits for no user's command, since it could deadlock with `CREATE INDEX CONCURRENTLY`. PostgreSQL never cancels a vacuum against wraparound, so bookings still wait for that.

A model that had not written it read it, and found no fault. Its wait is bounded, and writers pass it. Nobody has tried whether a table that bookings always read is ever vacuumed.

**Test.** `TestAutovacuumGivesWayToAPromisesReadLock`.
