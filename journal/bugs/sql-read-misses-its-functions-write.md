# sql-read-misses-its-functions-write: a sum in SQL missed the order that its function had just set

## How it showed

A tester of the clients found it, in Python and TypeScript, with no fault and no rival. A transactional function set an order of 500, and then called a read that sums a customer's orders in SQL.
The read truly named the collection in its `resources`. It answered 0, and the order committed under a credit limit of 100.

## Cause

The gateway refuses a read that would overtake a held write of its run. But a function keeps its writes until it returns, unless a tool is listed as using their collection, and no opaque read was. So the gateway saw the read first.

## Fix

A read is listed as using each collection that its `resources` name. The function's writes go ahead of it, and the gateway refuses it as it does outside a function. The error says to call it first.

## Tests

`test_a_read_in_sql_does_not_miss_its_functions_write` in sdk/python/tests/record_tools.py, and its twin in sdk/typescript/test/record_tools.test.ts. Go sends each write at once.

## Cost

A function that writes and then makes such a read fails, and must read first. If the read names another key of the collection it is made, but the function's writes have then been sent, so its later error ends the workflow.
A read that names two collections has the function's writes to every collection sent ahead.

## The attempt to break it

A tester attacked the fix. The finder's scripts are refused rightly in Python and TypeScript. The tester compared 14 Python functions with ac2fae30. Reads after a set, a change or a delete are refused, also for a collection that only the worker declares, and a record may still be changed after a read. One cost is not in the journal: a read that names two collections counts as "*", so it sends ahead the writes to a third. Then a caught Refused ends the workflow, and a half-changed record fails its type, and both worked at ac2fae30. The fix is better than its bug.
