# keep-alive-fails-a-batch: a batch failed with a refusal that it had caught

## How it showed

A tester of recent fixes found it, in TypeScript. A batch of 60 small records called a nested function for each, which awaited `fetch` and refused the first. The batch marked that record, went on, and ended with the refusal.

## Cause

The refused call had opened a connection that the later calls used, so the hook of [nested-refusal-keeps-sibling-write](nested-refusal-keeps-sibling-write.md) took its callbacks for left-behind code.
The records were compared around each. After two million characters the SDK stopped comparing, and refused every change, even the caller's.

## Fix

The limit is gone, so the result no longer depends on the size of the records or the number of callbacks. To stop comparing without refusing would have let a late change commit. Python has no such hook.

## Tests

In "code that a failed function has left waiting outside Sluice cannot change its caller's object, and the caller can", in sdk/typescript/test/records.test.ts, the caller's own change must now commit after a thousand callbacks over a large record.

## Cost

Until the outermost function ends, each callback of left-behind code, or of a connection that a refused function opened, encodes all that function's records twice.
A batch of 100 such records took 0.8 seconds with a refusal and 0.6 without. The time grows with the callbacks times the records, so a long loop that is left behind over large records holds up the process.

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. A batch of 200 records with fetch and one refusal committed rightly, in 1.0 s against 0.7 s at dda6b0bf.
