# direct-run-returns-a-date: one id returns a `Date`, and then a string

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A direct TypeScript run returned a `Date`. The same id, run again, returned its text.

## Cause

Only a submitted workflow's result was checked.

## Fix

A run that has an `id` is refused a `Date` in its result, before it commits. A run with no id cannot be repeated, so it may still return a record that has one.

## Tests

"a workflow cannot return a Date" in sdk/typescript/test/fidelity.test.ts, which failed before the fix.
