# late-rollback-ends-remade-read-locks: an old rollback ends a remade promise's read locks

**Open.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** Rare: `release_after`, one lost request and one slow one. An old rollback ends a remade promise's read locks. A program misses the late write.

**Cause.** `pgdriver/promiseapply.go` goes by a name that is reused.

**A fix to try.** New names for each remaking.

**Test.** The slow story `slow/bookings/late_rollback_ends_remade_read_locks.py`.
