# serializable-drain-never-ends: a drain waits for a promise that does not exist

**Fixed.** Found by a model that tested the core from outside, and fixed by the same model. Nobody has tried to break the fix.

**How it showed.** Two SERIALIZABLE transactions started with `drain_promises()`, and no promise was open. The first wrote and committed. The second never returned, and no workflow could book.

**Cause.** `is_kept` took every serialization failure for an entry that is newer than its snapshot. Since [a drain reads the guard's table](drained-writer-misses-the-booking.md), two drains depend on each other, and PostgreSQL fails every later write of the second. It was never released.

**Fix.** `is_kept` passes on a failure that has a detail, as all those of dependencies have. The failure for a newer entry has none.

**Test.** `TestWhatAPromiseHasReadIsKept`, and the script of this name.

**Cost.** None.
