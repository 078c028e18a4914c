# fan-out-blocks-the-worker: 20 workflows that each submitted 200 children lost their worker's lease

## How it showed

A tester of recent fixes found it, after the fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). In TypeScript the children's schema made a `Date` of a day. The worker was blocked for six seconds, and all its workflows were run again.

## Cause

Inside a workflow, the check of each input blocked the thread for a millisecond to let the clock tick. No turn of the event loop came between the submissions, even those of different workflows.

## Fix

The check never blocks. A submission inside a workflow is made at once, and the parses that wait for the clock go on beside the workflow, which commits only once they have passed. Python's heartbeats have their own thread, so it did not have this bug.

## Tests

"a submission in a workflow neither blocks its thread nor waits for a timer, and a default of the time still stops the commit" in sdk/typescript/test/durable.test.ts.

## Cost

If such an input is refused, the parent aborts with that error, and cannot catch it at `submit`. The parent's commit may wait for three milliseconds, as does the start of each of the child's runs.

## The attempt to break it

Ten parents that each submitted 100 dated children and paused gave every child its own input, but a parent aborted if such a child's schema had a refinement that called a transactional function ([deferred-check-aborts-the-parent](deferred-check-aborts-the-parent.md)).
