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
