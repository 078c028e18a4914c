# many-sets-beside-a-call: one call beside a function that sets 100 records aborts the workflow

**Closed** by rule 2 of [the contract](../python-sdk.md): the writes and the call take turns in `tx.all`, so nothing is read to guard them.

## How it showed

**Open.** A tester of recent fixes found it, after the fix of [add-overtakes-a-blind-write](add-overtakes-a-blind-write.md), in Python and in TypeScript. A function set 100 records without reading them, while a sibling task called a tool on another record of that collection.
The workflow aborted with "a run may make 256 calls at most". It committed before that fix, and still does with 80 records. Nothing wrong was committed.

## Cause

The SDK cannot tell which records the call changes. So it reads each record that the function has set, before the call and again before the write, and a record takes three calls in place of one.
With records in PostgreSQL, [any bufferable statement](unrelated-statement-sends-records-ahead.md) counts as such a call.

## Why it is open

Without those reads the function's write can undo the call, which is worse than an abort. A fix that is left to try is for the gateway to name the record that a call has changed, so that only that one is guarded. That would not help with a statement.

Until then, make the call before or after the function. A statement that uses no collection can say `touches_records = false`.

## Tests

`TestManySetsBesideACall` in internal/lab/repro is expected to fail.
