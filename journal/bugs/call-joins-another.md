# call-joins-another: an aborted workflow's write committed inside another

## How it showed

Two TypeScript workflows shared a queue that starts each job when the last one ends. The second's job ran in the first's context. The second aborted, and its write committed with the first.

## Cause

A call finds its workflow through the context that it runs in. A job carries no context of its own, and the documents did not say so.

## Fix

`bind(job)`, in Python and TypeScript, ties a job to the workflow that made it, whoever runs it. It also serves coroutines, which `copy_context().run` does not. The guide says to bind each job that is handed over, and the error of a call outside a workflow names it. Go passes its `Tx`.

**A job that is not bound still joins the wrong workflow,** and no check can see that. These two executions show the SDK the same events in the same contexts:

1. B queues a job that writes a record. A's job ends, and the queue runs B's job in A's context. The queue then resolves a promise that B waits for, and B aborts. The write must not commit.
2. B waits for a mutex that A holds. A's job ends, and A runs a callback of its own that writes the same record. A then releases the mutex, which resolves a promise that B waits for, and B aborts. The write must commit.

They differ only in who made the closure, which neither language reveals. Only a handle passed to every call would remove the case, and an agent framework passes none to its tools.

## Tests

`TestCallJoinsAnother` in internal/lab/repro, ported to `bind`, which now also requires that the first workflow commits; the two tests of bound jobs in sdk/python/tests/test_tasks.py.

## Cost

None, beyond the call of `bind`.
