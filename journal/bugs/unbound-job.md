# unbound-job: a shared queue runs a job that is not bound in another workflow

**Closed** by rule 1 of [the contract](../sdk-contract.md): a job belongs to the workflow whose `tx` it holds.

## How it showed

**Open.** It is what remains of [call-joins-another](call-joins-another.md), in Python and TypeScript, when code does not follow the guide and `bind` its jobs.

## Cause

These two executions show the SDK the same events in the same contexts:

1. B queues a job that writes a record. A's job ends, and the queue runs B's job in A's context. The queue then resolves a promise that B waits for, and B aborts. The write must not commit.
2. B waits for a mutex that A holds. A's job ends, and A runs a callback of its own that writes the same record. A then releases the mutex, which resolves a promise that B waits for, and B aborts. The write must commit.

They differ only in who made the closure, which neither language reveals. Only a handle passed to every call would remove the case, and an agent framework passes none to its tools.

## Fix

None is possible while a call finds its workflow through its context. Watching for one workflow's code resolving another's promise was considered, and would abort the second execution too. `bind` is the safe way.

## Tests

`TestUnboundJob` in internal/lab/repro, which is expected to fail.

## Cost

None.

## Attempts that failed

One rule would abort a workflow whose context settles a promise that another workflow made. But every shared mutex, semaphore or cache does that, also when its jobs are bound, so it would refuse correct programs with no safe way.

Another would require each change to lie on the chain of promises that leads to the function's return. A prototype followed that chain with V8's promise hooks, against a real cluster, and failed in both directions.
It caught execution 1. But when A queued a second job behind B's, B's write was on A's chain, and passed. And it flagged a correct `Promise.all` of two writes, since only the last to end leads to the return.

Knowing who made a closure would not be enough either. B can push a plain item onto an array that A's loop empties, and no hook sees which workflow wrote to an array.

**No fix is left to try** while a call may leave out its workflow. A handle in every call would close the bug, and `Client.run` with `tx.call` is that API already.
Requiring it would refuse execution 2, and every other program that calls an app's function.

## Who found it

A developer found it, while fixing or attacking related code.
