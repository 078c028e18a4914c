# unrelated-statement-sends-records-ahead: an insert into an audit log makes a function abort

**Closed** by rule 4 of [the contract](../python-sdk.md): no record is ever half changed, and a `put` with `expect` needs no guarding read, so 100 records take 201 calls.

## How it showed

A tester of recent fixes found it, with records in PostgreSQL. A function changed 100 records and made a statement after each, which used none of them. It aborted with "a run may make 256 calls at most".
A model's validator and a table's constraint also refused a record that was only half changed at the statement. Nothing wrong was committed.
A function that read a record again after a statement had stamped it with `clock_timestamp()` aborted after 16 repairs. Pass such a statement the time as an argument.

## Cause

Since the fix of [add-lost-inside-a-function](add-lost-inside-a-function.md), any bufferable statement on the records' database is taken to use every collection.

## What was done

A statement may now say `touches_records = false`. The gateway then names no collection for it, and every SDK treats it as it did before that fix.

**Without the setting the bug is still open,** and those errors do not name the setting. To look for a collection's table in the SQL was rejected, since that misses triggers, views and functions, and would bring the lost update back.
`resources = []` cannot stand for the setting, since statements that do change records have it too.

## Tests

`TestPythonStatementThatSparesRecords` in sdk/scenarios, and `TestAStatementMayTouchAnyCollectionUnlessItSaysOtherwise` in internal/catalog. `TestPythonUnrelatedStatement` runs the same function without the setting, and is expected to fail.

## Cost

The configuration has a new key, which needs protocol level 3. Sluice cannot check that it is true.
Without it, each record that has changed since the last statement takes a read and a write at the next, so one record that changes between 100 statements takes about 300 calls in place of 102.

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. With the setting, 100 records with a statement after each committed in Python and TypeScript, and the change is better than its bug. It showed two gaps. A search after such a statement was still refused. And when `sluice config apply` removed the setting and made the statement change a record, a worker that was already connected still kept its writes back, so that a set of 50 overwrote the statement's 49. A worker that connected afterwards committed 49.
