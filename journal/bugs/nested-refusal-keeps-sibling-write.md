# nested-refusal-keeps-sibling-write: a refused transfer kept its credit

**Closed** by rule 1 of [the contract](../python-sdk.md): the job's `tx` has ended with its function, and the record that it holds is frozen.

## How it showed

**One case is open.** A tester of the clients and connectors found it, in Python and TypeScript. A nested transactional function gathered a debit and a credit. The debit was refused while the credit
was in a read. The caller caught the refusal and went on, the credit resumed and wrote, and the workflow committed "unpaid" with 100 more than it had begun with.

## Cause

A function's writes and calls were looked at only at the moment when it raised. Later uses of records were refused only once the outermost function had ended.

## Fix

Each call of a transactional function has an activation, which all the code that it starts inherits. Once the function has raised, such code gets an `INVALID` error
if it changes a record ([or, in Python, reads one](left-behind-read-ends-the-process.md)), calls a transactional function or a tool that is not a read, submits a workflow, or calls `after_commit`. The workflow goes on.

A change in place passes no check, so a nested function's error is followed by two more rules.

- The records that only it has had must not change until other code reads them. They used to get new objects, which [left a cache stale](left-behind-copy-goes-stale.md).
- If it leaves behind work that the SDK can see, none of the objects that it could hold may change. That is a call, a step or a function in TypeScript, and a task in Python.

If one does change, the outermost function raises the nested one's error, as it does after a change that came before that error.

Code that waits for something other than Sluice was at first missed, if the caller held the object too. It is now found in these ways.

- In TypeScript an async hook notes each promise, timer and bound function that a nested function's code sets up. Once that function has thrown, the records are compared before and after each such callback.
  So a change is known to be that code's, and the caller's own changes commit. This does the work of a proxy around each record, which `structuredClone` would refuse.
- In Python a bound function counts as work that was left behind if it is running at the error, or is called later. If the loop's task factory is the application's, the SDK looks through the loop's tasks for those that have the function's context.

## What is still open

The nested function gives a job to something that does not carry its context, without `bind`, and the job changes the caller's object in place. In TypeScript that is a listener, or a queue of plain callbacks.
In Python it is also a thread, including that of an `asyncio.to_thread` which was cancelled, and a callback of the loop. These two executions show the SDK the same events in the same contexts:

1. The nested function puts a closure on a list, and raises. The caller catches the error, and runs the list's closures. That one credits an account, which must not commit.
2. The caller has put the closure there itself, and it marks the order as unpaid. That must commit.

They differ only in who made the closure, as in [unbound-job](unbound-job.md).

## Attempts that failed

The strict rule is that after a nested function's error nobody may change in place an object that existed then. It was built in both SDKs and run against a real cluster, and it does refuse execution 1.
It also failed two programs that leave nothing running, and that follow the guide. One is a caller that marks its order as unpaid. The other is a batch of three transfers from one account, whose second is refused.
It was dropped, since it breaks the usual reason for catching a nested function's error. Giving each later read a new object would save the batch, but a caller that holds the old one would then compute with a stale balance, and commit.

Failing the outermost function whenever a nested one raises with work outstanding would not help. The SDK would have to see that work, and where it does, no change of that work commits now.

**No fix is left to try** while execution 2 must commit.

## Tests

The two tests named "code that a failed function has left behind changes ...", and the one about work that is left outside Sluice, in sdk/python/tests/test_tasks.py and in sdk/typescript/test/records.test.ts. Go has no transactional functions.
In internal/lab/repro, `TestUnseenWorkChangesTheCallersObject` shows a promise that is now caught. `TestUnboundJobChangesTheCallersObject` shows what is open, and is expected to fail.

## Cost

A caller that catches the error of a function which has left work running, and then changes in place a record that had been read by then, may end with that error though the change is its own.
In TypeScript a nested function's error waits one turn of the event loop, and the hook slows every promise of the process from a nested function's start until the outermost function ends. That was 0.3 to 0.5 µs for each `await`, on Node 20 and 24.
In Python, on a loop with the application's task factory, each nested function's error looks at every task of the loop.

## The attempt to break it

This was before the hook and the bound functions were added. In Python and TypeScript a sibling's late set or change in place never committed, whether or not the caller had read the record, and a caller that marks its order as failed still commits unless a task is left, even a cancelled one. But a look-up that only reads and is not yet awaited now ends the Node process (left-behind-read-ends-the-process).

A later tester tried the hook. Late changes from an interval, a thenable, a child process's callback and a generator no longer commit, and Python batches with `to_thread`, `bind` or `wait_for` still do.
But a batch that awaited `fetch` failed with a refusal that it had caught: see [keep-alive-fails-a-batch](keep-alive-fails-a-batch.md).
