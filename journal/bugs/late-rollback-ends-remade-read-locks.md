# late-rollback-ends-remade-read-locks: an old rollback ends a remade promise's read locks

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** Rare: `release_after`, one lost request and one slow one. An old rollback ends a remade promise's read locks. A program misses the late write.

**Cause.** `pgdriver/promiseapply.go` goes by a name that is reused.

**Fix.** Rule 2 of [the rules for ending promises](../ending-promises.md). Nothing is prepared a second time, and no apply rolls back read locks before its verdict. The lane makes the writes in one transaction, which locks what it reads. The script waited for a request that no longer exists, so it now delays the release's own.

**Test.** "its read locks stay until its verdict" in `TestAPromiseWhoseWritesAreGoneIsAnOrdinaryIntent`. The slow story `slow/bookings/late_rollback_ends_remade_read_locks.py`.

**Cost.** A migration that waits for those locks has its statement cancelled.
