# unawaited-work: a workflow commits without the work that it did not wait for

**Closed** by rule 1 of [the contract](../sdk-contract.md): the late call is an error, and a workflow is what it did before it returned.

## How it showed

**Open.** It is what remains of [half-a-function](half-a-function.md). A function debits, and starts a promise that waits for something other than Sluice and then credits. Nothing awaits that promise. The workflow returns and commits the debit, and the credit then fails with an error. A goroutine or a thread that has made no call yet does the same.

## Cause

These two executions show the SDK the same events until the commit:

1. The promise will credit an account. The debit must not commit alone.
2. The promise will write a line to a log, or belongs to a connection that a library keeps open. The workflow must commit.

## Fix

None is possible. Work that has begun a call, or that comes to one before the workflow returns, does abort the attempt. The safe way is to await all that a workflow starts.

## Tests

`TestUnawaitedWork` in internal/lab/repro, which is expected to fail.

## Cost

None.

## Attempts that failed

The only sign of execution 1 is a promise that is pending at the return. A prototype counted those with V8's promise hooks, against a real cluster.
The lost credit left 2. A correct workflow whose timer had lost a race also left 2, and one that had read a `streamText` of the AI SDK to its end left 23.
So refusing such a run would refuse every agent that streams, for promises that its author never sees. Waiting for them would hang it, and a wait with a limit misses a credit that comes later.

The API could let an author mark work as safe to leave behind. But execution 2 has no such mark today, and a library's promises, tasks and goroutines never will.

**No fix is left to try.** The executions differ only in what happens after the commit.

## Who found it

A developer found it, while fixing or attacking related code.
