# unchecked-by-an-old-worker: a worker of the last release cannot check a held call

## How it showed

A tester of the SDKs' values found it. **It is open,** and is what remains of [unchecked-without-a-worker](unchecked-without-a-worker.md). The check of a held call falls to a worker with the last release's SDK, and passes unasked.
If the function's own type refuses the arguments, the workflow commits and the call is parked, as in the last release.

## Cause

Such a worker has one way to look at arguments, which is to run the function.

## Why it is not fixed

In one execution the old worker's validators accept the arguments, and in another they refuse them. The declaration and all that the worker sends are the same in both until the function runs.
So the only safe answer is to refuse every call of the function, good or bad. That would stop the workflows of a cluster whose workers are upgraded after it, which is [the promised order](../../docs/operations.md#upgrading).
The bug ends when the workers have been upgraded, and the exception can be deleted at the next protocol level.

## Tests

`TestAHeldCallDoesNotPassUncheckedByAWorkerOfTheLastRelease` in internal/gateway/driver/workerdriver, which is expected to fail.
