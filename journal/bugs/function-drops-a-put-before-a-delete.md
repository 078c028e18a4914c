# function-drops-a-put-before-a-delete: a line's move was left out, and the delete of its old order took it along

**Fixed.** Found by a model that was asked to break the fix of [function-reorders-its-writes](function-reorders-its-writes.md), which had caused it.

A function updated a line, moved it to a new order, deleted the old order, and updated the line again. Its commit was always refused.

**Cause.** That fix left out a put between a record's first and last, even if another record was deleted after it.

**Fix.** No put is left out across a delete of any record.

**Tests.** `orderOfWrites` in sdk/scenarios/records_test.go, and the script internal/lab/repro/scripts/clients/function_drops_a_put_before_a_delete.py.
