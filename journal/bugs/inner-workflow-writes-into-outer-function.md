# inner-workflow-writes-into-outer-function: a committed workflow's write was dropped with the function that had run it

## How it showed

A tester found it, in Python and TypeScript. A transactional function ran a workflow with `client.run` to write an audit note, and then raised. That workflow was reported as committed, and the note was absent.

## Cause

A collection took the unit of work from the context without asking whose run it belonged to, so the write joined the outer function.

## Fix

A unit counts only in its own run. A new run also starts with no list of its caller's calls, so its changes no longer make the outer function's error end the outer workflow.

## Tests

`test_a_workflow_that_a_function_runs_has_its_own_writes` in sdk/python/tests/test_records.py, and "a workflow that a function runs has its own writes" in sdk/typescript/test/records.test.ts.

## Cost

A read in the inner workflow now needs a transactional function of its own, as in any workflow. It used to be answered from the outer function's records, and was not validated for the inner one.

## The attempt to break it

Records still work from a step in both languages and from a bound thread in Python. In TypeScript an inner workflow's write outlasts the outer error, and one on a record that the outer has read is repaired rightly.
