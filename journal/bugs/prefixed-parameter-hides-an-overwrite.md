# prefixed-parameter-hides-an-overwrite: a parameter such as `cus_{key}` lets an insert's function write a stale balance

**Fixed.** Found by a model that tested the fixes from outside.

This is the story of [insert-hides-a-functions-overwrite](insert-hides-a-functions-overwrite.md). Every tool names `customer/{key}`, and passes `cus_{key}` to its SQL. A snapshot read 100, a rival added 50, and 110 was committed.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): an insert commits "unless it calls one of your functions and names a key that the snapshot has seen". This one names the very resource of the read.

**Cause.** Since 242cf147, `seenBy` in `gateway/run/seen.go` keeps a read's SQL parameters in place of its arguments. So `hasSeenAKeyOf` looks for `ann` and finds only `cus_ann`. b12c4dab refuses the write. 341ee262 commits it too.

**Fix.** The segments of a read's resources count as seen too.

**Test.** The script of this name, which CI plays.

**Cost.** None.
