# pending-call-fails-a-caught-refusal: a caught error ends a workflow whose call is still being prepared

**Closed** by rule 2 of [the contract](../sdk-contract.md): the overlap is refused at its line.

## How it showed

A tester of recent fixes found it, in TypeScript. A function changed a record, started a call that uses its collection, and changed the record again. Before it awaited that call, it called a nested function which changed nothing and threw.
The function caught the error, and the workflow ended with that error all the same. Nothing wrong was committed. At dda6b0bf the workflow commits.

## Cause

`Unit.writes` does not count a write that is still being prepared to go ahead of a call. That write is sent while the nested function runs, so the record's count goes from 1 to 2, and the nested function seems to have changed it.

## What was done

It is open, and no fix has been tried. The count should include writes that are being prepared. But the same comparison keeps half of a nested function from committing, so a mistake there would trade this abort for a wrong commit.
Await the call before you call the nested function.

## Tests

`TestPendingCallBesideACaughtRefusal` in internal/lab/repro is expected to fail.

## Cost

None, since nothing was changed.
