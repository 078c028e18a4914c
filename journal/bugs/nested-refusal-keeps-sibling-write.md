# nested-refusal-keeps-sibling-write: a refused transfer kept its credit

## How it showed

**One case is open.** A tester of the clients and connectors found it, in Python and TypeScript. A nested transactional function gathered a debit and a credit. The debit was refused while the credit
was in a read. The caller caught the refusal and went on, the credit resumed and wrote, and the workflow committed "unpaid" with 100 more than it had begun with.

## Cause

A function's writes and calls were looked at only at the moment when it raised. Later uses of records were refused only once the outermost function had ended.

## Fix

Each call of a transactional function has an activation, which all the code that it starts inherits. Once the function has raised, such code gets an `INVALID` error
if it changes a record ([or, in Python, reads one](left-behind-read-ends-the-process.md)), calls a transactional function or a tool that is not a read, submits a workflow, or calls `after_commit`. The workflow goes on.

A change in place passes no check, so a nested function's error is followed by two more rules.

- The records that only it has had get new objects, and the old ones must not change.
- If it leaves behind work that the SDK can see, none of the objects that it could hold may change. That is a call, a step or a function in TypeScript, and a task in Python.

If one does change, the outermost function raises the nested one's error, as it does after a change that came before that error.

## What is still open

The caller holds an object too, and the code that is left behind waits for something other than Sluice, and then changes that object in place. As in [unawaited-work](unawaited-work.md), the SDK cannot see
such a promise or thread, nor a task of a loop whose task factory is the application's. So it sees just what it would if the caller had made that change after catching the error.
To refuse both would refuse every caller that marks its order as failed. Only a proxy around each record could tell whose a change is. That was not built, since `structuredClone` refuses a proxy.

## Tests

The two tests named "code that a failed function has left behind changes ...", in sdk/python/tests/test_tasks.py and in sdk/typescript/test/records.test.ts. Go has no transactional functions.
`TestUnseenWorkChangesTheCallersObject`, in internal/lab/repro, shows what is open, and is expected to fail.

## Cost

A caller that catches the error of a function which has left work running, and then changes in place a record that had been read by then, ends with that error though the change is its own.
In TypeScript a nested function's error waits one turn of the event loop.

## The attempt to break it

In Python and TypeScript a sibling's late set or change in place never committed, whether or not the caller had read the record, and a caller that marks its order as failed still commits unless a task is left, even a cancelled one. But a look-up that only reads and is not yet awaited now ends the Node process (left-behind-read-ends-the-process).
