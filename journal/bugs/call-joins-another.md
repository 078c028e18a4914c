# call-joins-another: an aborted workflow's write committed inside another

## How it showed

Two TypeScript workflows shared a queue that starts each job when the last one ends. The second's job ran in the first's context. The second aborted, and its write committed with the first.

## Cause

A call finds its workflow through the context that it runs in. A job carries no context of its own, and the documents did not say so.

## Fix

`bind(job)`, in Python and TypeScript, ties a job to the workflow that made it, whoever runs it. It also serves coroutines, which `copy_context().run` does not. The guide says to bind each job that is handed over, and the error of a call outside a workflow names it. Go passes its `Tx`.

A job that is not bound still joins the wrong workflow. [unbound-job](unbound-job.md) shows that no check can see that.

## Tests

`TestCallJoinsAnother` in internal/lab/repro, ported to `bind`, which now also requires that the first workflow commits; the two tests of bound jobs in sdk/python/tests/test_tasks.py.

## Cost

None, beyond the call of `bind`.

## The attempt to break it

The port was read. It adds `bind`, which is the change of the API, and also requires the first workflow's write. The original program is kept unchanged as the test of [unbound-job](unbound-job.md), so nothing is hidden.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
