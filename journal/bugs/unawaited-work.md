# unawaited-work: a workflow commits without the work that it did not wait for

## How it showed

**Open.** It is what remains of [half-a-function](half-a-function.md). A function debits, and starts a promise that waits for something other than Sluice and then credits. Nothing awaits that promise. The workflow returns and commits the debit, and the credit then fails with an error. A goroutine or a thread that has made no call yet does the same.

## Cause

These two executions show the SDK the same events until the commit:

1. The promise will credit an account. The debit must not commit alone.
2. The promise will write a line to a log, or belongs to a connection that a library keeps open. The workflow must commit.

## Fix

None is possible. Refusing a run that leaves any promise pending would refuse each one that uses a pool of connections, or a timer that lost a race. Work that has begun a call, or that comes to one before the workflow returns, does abort the attempt. The safe way is to await all that a workflow starts.

## Tests

`TestUnawaitedWork` in internal/lab/repro, which is expected to fail.

## Cost

None.

## Who found it

A developer found it, while fixing or attacking related code.
