# add-lost-inside-a-function: a transactional function overwrote what a tool had done to its record

## How it showed

A tester found it. A function read a product, called an `add` tool that took 6 from its stock of 10, and set the product's buyer. Four such workflows committed, and the stock stayed 10.
A read after the call gave the old value, and a write before the call was applied after it. A SQL statement on the records' table was overwritten in the same way.
In all three SDKs, a write by a type that lacks the field put back the field's old value, as an unknown member.

## Cause

A function's unit keeps each record that it has read, and sent its writes only when the function returned. It knew nothing of the other calls of the run.

## Fix

A gateway says which collection a tool uses, in the list of tools and in each answer. A bufferable statement on the records' database may use any.

- The unit sends a collection's writes ahead of such a call.
- The run notes at which call it saw each record. If a later call may have changed the collection, a read fetches the record again. That includes a call by code outside the function.
- A write that rests on such a record is preceded by a read. If that finds another value, the workflow ends with an error that says to read the record again. So does a change to an object that a later read has replaced.
- A write that only keeps unknown members fetches them again first. That is all that Go needs, since its writes are sent at once.

Merging the function's changes into the tool's, field by field, was rejected: `product.stock -= 1` on the old object has no right merge.

## Tests

`TestPythonRecordTools` and `TestTypeScriptRecordTools` in sdk/scenarios, each with an `add` and with a statement, and `TestSetKeepsAnAddToAnUnknownMember` in client.

## Cost

`Tool` and `Answer` have a new field, `collection`. An older gateway does not send it, and its clients behave as before.
After such a tool, each record of its collection that the function uses again takes one more call. A function that has written to the collection before the call can no longer drop its writes,
so its error ends the workflow even if the tool refused. If the tool was configured after the worker connected, the run is [repaired once](withdrawn-setting-misses-a-running-worker.md).
A search did not see the run's statements, which is [search-misses-its-own-statement](search-misses-its-own-statement.md).

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. In Python and TypeScript, with an add and with statements, 120 contending sales kept the right stock (dda6b0bf lost 60), and stale writes after a read or a search were refused. But it brought [write-ahead-races-with-a-change](write-ahead-races-with-a-change.md), [write-ahead-fails-a-batch](write-ahead-fails-a-batch.md) and [unrelated-statement-sends-records-ahead](unrelated-statement-sends-records-ahead.md), and it misses [second-read-lets-an-old-value-undo-an-add](second-read-lets-an-old-value-undo-an-add.md). Go's part was only read.
