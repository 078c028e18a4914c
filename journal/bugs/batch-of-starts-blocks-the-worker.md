# batch-of-starts-blocks-the-worker: 4,000 starts at once lost the worker's lease

## How it showed

A tester of recent fixes found it, after the fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). In TypeScript their schema had a constant date as a default. The process was blocked for over five seconds, and its other workflow was run again.

## Cause

Each start blocked its thread for a millisecond, with no turn of the event loop between them.

## Fix

Outside a workflow the check waits with a timer. Inside one it still blocked, until [fan-out-blocks-the-worker](fan-out-blocks-the-worker.md) was fixed.

## Tests

"a start does not block its thread to let the clock tick" in sdk/typescript/test/durable.test.ts.

## Cost

Such a start waits for three milliseconds, and not for one.
