# unbound-job: a shared queue runs a job that is not bound in another workflow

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

## The attempt to break it

The proof was read, and holds. Another rule was considered: abort a workflow whose context settles a promise that another workflow made. But every shared mutex, semaphore or cache does that, also when its jobs are bound, so it would refuse correct programs with no safe way.

A third rule would require each change to lie on the chain of promises that leads to the function's return, as the job in execution 1 does not. But an event, a stream or a timer breaks that chain in correct programs too, such as one that awaits a worker's "done" event. It was not built.

## Who found it

A developer found it, while fixing or attacking related code.
