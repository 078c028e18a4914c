# unchecked-by-an-old-worker: a worker of the last release cannot check a held call

**Closed by rule F6:** level 4 refuses such an offer, and `upgrade finish` waits until there is none. See [old workers](../unset-and-old-workers.md#old-workers). The rest is as it stood at level 3.

## How it showed

A tester of the SDKs' values found it. **It is open,** and is what remains of [unchecked-without-a-worker](unchecked-without-a-worker.md). The check of a held call falls to a worker with the last release's SDK, and passes unasked.
If the function's own type refuses the arguments, the workflow commits and the call is parked, as in the last release.

## Cause

The last release's protocol has no request to look at arguments without acting on them.

## Why it is not fixed

In one execution the old worker's validators accept the arguments, and in another they refuse them. The declaration and all that the worker sends are the same in both until the function runs.
So the only safe answer is to refuse every call of the function, good or bad. That would stop the workflows of a cluster whose workers are upgraded after it, which is [the promised order](../../docs/operations.md#upgrading).
The bug ends when the workers have been upgraded, and the exception can be deleted at the next protocol level.

## Attempts that failed

All three SDKs of the last release load an undo's arguments first, and then refuse an undo that has no result. So a gateway was changed to send the check as such an undo, and to tell the two refusals apart by their words.
Against the last release's Python SDK that worked: a good date committed and was mailed once, and a bad one failed its call before the commit.

But the stream is a public API, and a worker does not say which SDK it has, if any. A worker of somebody's own that offers only irreversible functions has never been sent an undo, and need not look at that flag.
With a handler that did not, a committed call took effect twice, and the call of an aborted workflow took effect too. That is worse than a parked call, so the change was dropped.
Any request that such a worker could take for a call has the same risk. The undo also says nothing of a resource's spelling, and cannot leave out an argument that holds a placeholder.

Sending each check to an upgraded worker, where there is one, was not built. It leaves the bug until the first upgrade, and that one worker would then get the checks of all the others.

## Tests

`TestAHeldCallDoesNotPassUncheckedByAWorkerOfTheLastRelease` in internal/gateway/driver/workerdriver, which is expected to fail.
