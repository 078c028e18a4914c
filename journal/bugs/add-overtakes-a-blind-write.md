# add-overtakes-a-blind-write: a function's set undid an add that a thread had made after it

## How it showed

A developer found it, while fixing [add-lost-inside-a-function](add-lost-inside-a-function.md). A function set a stock to 100 without reading it, and waited for a thread without `bind`, which took 3 with `tx.call`.
The workflow committed a stock of 100. In TypeScript a listener did the same.

## Cause

A function's writes are sent ahead only of its own code's calls. Any other call is caught by comparing the record with what the run has read of it, and this run had read nothing.

## Fix

Before other code calls a tool that may change a collection, the unit reads each record there that the function has only set. It reads the record again just before the write.
If the two differ, the workflow ends with an error that says to use `bind`, or to call the tool after the function.

The writes cannot be sent ahead of such a call, since it may be a sibling's, and the function may yet raise and drop them. To refuse without the reads would stop a `set` beside an add to another record.
Go sends its writes at once, and needs nothing.

## Tests

`test_a_thread_without_bind_does_not_overtake_a_blind_write` in `TestPythonRecordTools`, and "a listener without bind does not overtake a blind write" in `TestTypeScriptRecordTools`.

## Cost

Each such record takes two more calls, and is then read as well as written, so another workflow's change to it causes a repair.

## The attempt to break it

A tester ran 17 Python and 12 TypeScript workflows on a real server, with an `add` tool and with SQL statements, and with dda6b0bf as the control. The fix is better than its bug.
Each workflow that lost an add there now ends with an error, also if the function reads the record after it has set it. A set or a delete beside a call on another record commits, as does a set after the call. No wrong commit was found.

Two correct programs that committed, also just before this fix, aborted after it and left nothing behind:

- In Python, `asyncio.wait_for` cancels a function that has set a record, after a sibling task has called a tool on another record. The workflow aborts over an unread `get` that it never made, since the unit awaits its own reads after an `Exception`, and a cancellation is none. It commits without the sibling's call. That [has been fixed](cancelled-function-leaves-a-read-unread.md).
- A function sets 100 records while a sibling makes one call, which in PostgreSQL may be any statement. The two reads of each record take the run past its 256 calls. With 80 records it commits. That is the open [many-sets-beside-a-call](many-sets-beside-a-call.md).
