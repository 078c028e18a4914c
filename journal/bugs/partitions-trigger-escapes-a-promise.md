# partitions-trigger-escapes-a-promise: two bookings pass a limit that allows one

**Fixed.** Found by a model that tried to break the fixes of promises.

A trigger on a partition of the orders fills a log. Two workflows each count no order in that log, insert one and book. Both commit, and `tools check` is content.

**Cause.** `writeTriggersSQL` in pgdriver's `loggers.go` lists only the parent's triggers. So `confinedTriggersOf` finds none, and `reachOfWrite` takes the write for confined, whatever the partition's trigger does.

**Fix.** A write's reach is unknown if a partition has a trigger of its own.

**Test.** `admitted/partitions-trigger-escapes-a-promise.py`.

**Cost.** Such a write waits for every promise that has read in its database.
