# cancelled-function-leaves-a-read-unread: a time-out aborted a workflow over a read that it never made

## How it showed

A tester of recent fixes found it, after the fix of [add-overtakes-a-blind-write](add-overtakes-a-blind-write.md). A Python function set a record, a sibling task called a tool that may change that collection, and `asyncio.wait_for` then cancelled the function.
The workflow caught the time-out and returned, but aborted with "the answer to a call of products.get was unread". It committed before that fix. Nothing wrong was committed.

## Cause

The unit reads such a record before the sibling's call, and a run cannot commit with an unread answer. The unit waited for those reads after an `Exception`, and `asyncio.CancelledError` is not one.

## Fix

The unit waits for them after a cancellation too. TypeScript already waits however the function ends, and Go makes no such reads.

## Tests

`test_a_blind_write_is_cancelled_after_a_call_beside_it` in `TestPythonRecordTools`.

## Cost

The cancellation is delayed until those reads are answered. If the task is cancelled again during that wait, the workflow still aborts, as it does for any call that is abandoned.

## The attempt to break it

A tester attacked the fix. (6b8588e3) On a real server with records in PostgreSQL, the tester cancelled a Python function that had set two records beside a sibling's statement in 13 ways: once, twice, with another function queued behind it, around an abort and a deadline, and at four moments of its return. A single cancellation committed only the sibling's call, and the queued function then saw that call. A second cancellation aborted, as the journal says, and so did one that came after the writes had been sent. Nothing hung, and nothing wrong committed.
