# half-a-function: half of a transactional function committed

## How it showed

A transactional function gathered two transfers, and caught the first one's refusal. The second had debited, and was reading the account to credit. The workflow committed 70 of 100. In TypeScript, `ids.forEach(async …)` lost its changes, and the mail still went out.

## Cause

The outermost function sent its writes when it returned, without asking whether anything that shared them was unfinished. The run's own check came later, when all of it had ended.

## Fix

A unit counts its nested functions and its reads, and in Python the tasks that have used it. If its function returns with any of them unfinished, the attempt aborts with `INVALID`. So it does if code uses the unit, or calls a function that changes something, after that return. After an exception the writes are dropped, and such code gets an error: a nested function no longer commits as a unit of its own.

TypeScript cannot see a promise that waits for something other than Sluice. If that resumes only after the workflow has returned, the run looked exactly like one whose function meant to make only the first write: see [unawaited-work](unawaited-work.md).

## Tests

`TestHalfAFunction` in internal/lab/repro; the first two tests of sdk/python/tests/test_tasks.py; "a function cannot return while its own work is in progress" in sdk/typescript/test/records.test.ts. Go has no transactional functions.

## Cost

In TypeScript each transactional function waits one turn of the event loop before it sends its writes.

## The attempt to break it

The Python and TypeScript code was read for nested functions, reads, tasks and threads that outlast their function, and its tests were run. No other way to commit half was found, beyond code that waits for something other than Sluice until the workflow has returned.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
