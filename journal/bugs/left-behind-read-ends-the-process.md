# left-behind-read-ends-the-process: a look-up that a refused function had started ended the worker

## How it showed

A tester of recent fixes found it, after the fix of [nested-refusal-keeps-sibling-write](nested-refusal-keeps-sibling-write.md). In TypeScript a nested function started a look-up, and was refused before it awaited that. The look-up's next read threw, nothing handled the error, and Node ended the process.

## Cause

Code that a nested function had left behind was refused its reads as well as its changes.

## Fix

Such code may read until the outermost function ends. It is given [the records' own objects](left-behind-copy-goes-stale.md), and its reads do not count as the outermost function's unfinished work.
Python still refuses these reads, since a task's error does not end the process there.

Left-behind code still gets an error if it changes something, calls a transactional function, or reads after the outermost function has ended. That [no longer ends a Node process](left-behind-error-ends-the-process.md).

## Tests

"code that a failed nested function has left behind may read, and is given the records' own objects" in sdk/typescript/test/records.test.ts.

## Cost

The reads of such code join the workflow's footprint.

## The attempt to break it

The first script commits 20 of 20. But a caller that awaits a shared look-up which the refused function had started gets the copy, and its change in place is lost in silence (shared-look-up-gives-a-copy).
