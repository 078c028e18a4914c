# undo-waits-for-a-thread: an undo waited for threads that waited for it

## How it showed

Forty workflows read a seat through `asyncio.to_thread`, and waited for the undo of a hold on it. None had ended after 20 seconds.

## Cause

The plain undo of an async function ran on the event loop's default pool, all of whose threads those reads held.

## Fix

Such an undo gets a thread of its own. So does `sluice.to_thread`.

## Tests

`TestUndoWaitsForAThread` in internal/lab/repro.

## Cost

One thread is started for each such undo.

## The attempt to break it

A deciding function also runs while its workflow holds a thread. `test_a_deciding_function_needs_no_thread_that_workflows_hold` runs twelve such workflows on a pool of four, with a plain function and with an async one, and found nothing.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
