# undo-is-refused-by-its-calls-validator: a refund is parked because its charge's argument has lapsed

**Fixed.** It needs a hint or a schema of the undo's own. Found by a model that tested the clients and connectors from outside.

## How it showed

A charge took a `FutureDatetime`, which passed while the workflow thought. The workflow aborted, and the refund was parked, although its own hint took any time.

## Cause

An undo's arguments were loaded through the call's validators.

## Fix

In Python, an argument that the call's hint refuses goes by the undo's own hint. TypeScript has no hints at run time, so a function may name an `undoSchema`.
An undo with neither is still parked, with a reason that says what to add before it is retried.

## Rejected

To give the undo the raw JSON. A validator may have changed the value that the call was given, and the undo would then act on another.

## Tests

`test_an_undo_takes_an_argument_that_has_lapsed` in sdk/python/tests/test_lost_results.py, and "an undo has its own schema" in sdk/typescript/test/fidelity.test.ts.
