# literal-segment-hides-an-overwrite: a resource such as `customer/{key}/balance` lets an insert's function write a stale balance

**Fixed.** Found by a model that tested the fixes from outside.

This is the story of [insert-hides-a-functions-overwrite](insert-hides-a-functions-overwrite.md), with `customer/{key}/balance` as every tool's resource. A snapshot read 100, a rival added 50, and 110 was committed.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): an insert commits "unless it calls one of your functions and names a key that the snapshot has seen". This one names the very resource of the read.

**Cause.** `hasSeenAKeyOf` in `gateway/run/seenvalues.go` wants every segment after the first to be among the read's values. The word `balance` is not. 0.3.0 has it too.

**Fix.** A resource is new only if the read has shown none of its segments. The same tester saw a list named `money/all` pass for another row than `money/ann`, so names no longer tell a write apart from a read that has shown its key.

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script of this name.

**Cost.** An insert that calls a function, and whose resource has a seen customer beside a new key, now fails if the read has changed.

**The attempt to break it,** by a model that had not written it. Passed the key to SQL with a prefix. The stale balance was committed: prefixed-parameter-hides-an-overwrite.
