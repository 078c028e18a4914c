# function-reorders-its-writes: a line reached PostgreSQL before its order

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

The records were in PostgreSQL, where each line had a foreign key to its order. A Go function set an order, set its line and updated the order's total, and its commit was refused every time. In Python and TypeScript that happened to a function which moved a line to a new order. Outside a function, the same writes committed.

## Cause

A function kept one write for each record: in Go at the place of the last, and in the other two at that of the first. Neither place is right for both programs.

## Fix

A gateway's `Welcome` says whether the records are in a database. A function then sends its writes in their order, and of several puts of one record in a row only the last. With embedded records nothing can tell the order, so a function still sends one write for each record.

A function that adds 200 lines, and updates a running total after each, would then exceed `max_calls`. So after its first 32 writes, a put also replaces an earlier one that is not its record's first, unless a delete lies between them.

## What is left

In a function with over 32 writes, a put between a record's first and last may be left out. A constraint can still refuse a function that needs that put, as one that frees a unique value, gives it to another record, and then changes the first again.

## Cost

- In PostgreSQL, a record that is written again after another takes another call, and a delete before a `set` takes one more. A large function can therefore newly exceed `max_calls`.
- Constraints and triggers see the first put too, as they do outside a function. So a second put is now refused if a trigger has changed the record in between: see [sound-work-is-refused](sound-work-is-refused.md).
- A worker that connected before a change of `runtime.records` goes by the old setting until it connects again.

## Tests

`orderOfWrites` in sdk/scenarios/records_test.go, which all three SDKs play.
The script is internal/lab/repro/scripts/clients/function_reorders_its_writes.py, which failed in each SDK before the fix.

**The attempt to break it,** by a model that had not written it. In Python, leaving out a record's middle put broke two programs that had worked: [function-drops-a-put-before-a-delete](function-drops-a-put-before-a-delete.md) and [function-drops-a-put-before-a-unique-one](function-drops-a-put-before-a-unique-one.md). The second still failed after the fix of the first.
