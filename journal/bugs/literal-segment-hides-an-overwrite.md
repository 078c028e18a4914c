# literal-segment-hides-an-overwrite: a resource such as `customer/{key}/balance` lets an insert's function write a stale balance

**Open.** Found by a model that tested the fixes from outside.

This is the story of [insert-hides-a-functions-overwrite](insert-hides-a-functions-overwrite.md), with `customer/{key}/balance` as every tool's resource. A snapshot read 100, a rival added 50, and 110 was committed.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): an insert commits "unless it calls one of your functions and names a key that the snapshot has seen". This one names the very resource of the read.

**Cause.** `hasSeenAKeyOf` in `gateway/run/seenvalues.go` wants every segment after the first to be among the read's values. The word `balance` is not. 0.3.0 has it too.

**Proposed rule.** A resource that the read itself names has been seen, and only segments that come from arguments can show that a key is new.
