# A worker whose functions were refused failed other workers' submissions

## How it showed

An old worker stalled while a function's contract changed. It woke, was refused, and went on taking workflows. Half of 20 submissions failed for good beside a healthy worker.

## Cause

The refusal was raised in each workflow as a final error, and nothing stopped the worker from asking for more.

## Fix

In all three SDKs a worker asks for no workflows while its functions are refused. It hands back, to be tried again, any that it is given or that fails meanwhile.

## Tests

`repro.TestRefusedWorkerTakesWork` in Python and TypeScript, and `client.TestAWorkerWhoseFunctionsAreRefusedHandsWorkflowsBackAndTakesNoMore`.

## Cost

While every worker that offers a name is refused, its submissions wait.

## The attempt to break it

The fix did not hold if submissions were waiting when the old worker woke. A refusal takes about a second, in which the worker failed 20 of 20 for good, in Python and in TypeScript. The first tests had waited for the refusal.
In all three SDKs a workflow now starts only once the functions are accepted on the present stream, and one that fails before that is handed back. `TestAWorkerRunsNoWorkflowBeforeItsFunctionsAreAccepted`, in internal/lab/repro and in client, shows it.

The fix was read in all three SDKs, and its four Python and TypeScript reproductions were run again on a real node, and passed. A Python worker with a hosted function also served about 5,300 submissions while its gateways were being killed, and none failed or was left waiting for a registration. No new attack on a changed contract was made, and the Go worker was not run.

## A stream that had not yet ended

`TestTypeScriptOutdatedWorker` once parked a workflow all the same. A gateway ends an outdated worker's stream only at its next tick, up to 250 ms later. A worker that wakes before that still takes its functions for accepted, so it blames the workflow.
The gateway now has a workflow tried again if such a worker fails or parks it, whatever the SDK. `TestAWorkerThatHasNotHeardOfANewContractFailsNoWorkflow` fails without that. That this was the failure in CI is inferred: it did not repeat in 33 runs.
A second reader found no way for that to lose a workflow or repeat it for ever. The submission stays in the log, and the next tick ends the stream on the same condition.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
