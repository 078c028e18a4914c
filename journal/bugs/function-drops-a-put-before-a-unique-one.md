# function-drops-a-put-before-a-unique-one: the put that freed a unique value was left out

**Fixed,** for a function's first 32 writes. Found by a model that was asked to break the fix of [function-reorders-its-writes](function-reorders-its-writes.md), which had caused it.

A function wrote two records, moved the first away from a dock, gave that dock to the second, and wrote the first again. A unique constraint always refused its commit.

**Cause.** That fix left out every put between a record's first and last.

**Fix.** Only a function with over 32 writes does that.

**Tests.** `orderOfWrites` in sdk/scenarios/records_test.go, and the script internal/lab/repro/scripts/clients/function_drops_a_put_before_a_unique_one.py.
