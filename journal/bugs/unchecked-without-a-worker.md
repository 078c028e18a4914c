# unchecked-without-a-worker: a held call was checked only against its JSON Schema while its function had no worker

## How it showed

This is what remained of [bad-argument-after-commit](bad-argument-after-commit.md), whose author found it. A caller that lacks the function, such as an MCP client, called it while no worker offered it, or before the log had heard of one. A tester of the SDKs' values found that the arguments also went unchecked if the only worker was paused, for as little as 1.6 seconds. If the function's own type refused the arguments, the workflow committed and the call was parked. If they spelled a resource in another way, the call was [not isolated](resource-named-before-parsing.md).

## Cause

A validator is code, and only a worker has it. The check was skipped when there was none, so that a workflow could commit while the function's workers were away.

## Fix

The exception is gone. From level 3 the check waits for a worker as a read does, and then fails retryably, with an error that says to start one. A call that an SDK answers by itself is checked at its commit. A call that has been checked still commits, and stays owed, if the workers go away afterwards.
A worker of the last release cannot be asked, which is [unchecked-by-an-old-worker](unchecked-by-an-old-worker.md).

## Tests

`TestAHeldCallIsCheckedWhileItsFunctionHasNoWorker` in internal/node, and `TestACheckWaitsWhileItsOnlyWorkerIsPaused` in internal/gateway/driver/workerdriver.
Two scenarios in sdk/scenarios/hosted_test.go, `a-caller-without-the-code` and `workers-disagree`, stopped a function's last worker and then called it. They now stop the worker between that call and the commit, and assert all that they did.

## Cost

Availability. While an irreversible function has no running worker, no workflow can call it, as was already so for reads and reversible functions. A submitted workflow is tried again until a worker is there.

## The attempt to break it

Called an irreversible function that had no worker for 68 seconds, from a direct and a submitted workflow: both committed once a worker came, each effect ran once, and a rival on the same record was not held up. Each 30-second pass makes and undoes the earlier reversible call again, and a worker that is stopping still commits its running submission.
