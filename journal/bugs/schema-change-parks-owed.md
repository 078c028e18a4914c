# A new schema parked effects that were owed

## How it showed

A tester of the operator's tools found it, with real processes. An operator added a required argument to a mail's schema. A committed mail that quoted an invoice's id was then parked as refused.

## Cause

A schema may change at any time, since it was thought to decide only whether a call is accepted. But arguments with a placeholder are checked again when they are filled, and that used the present schema and `max_arguments`.

## Fix

From level 3 the configuration keeps each schema and each `max_arguments` that a change replaces, with its version. An effect is filled under those of its commit. To refuse the change was the other way, but a busy tool always has something owed.

## Tests

`TestAnOwedEffectIsFilledUnderTheSchemaOfItsCommit`.

## Cost

The configuration has a new field, of at most 1 MiB. Beyond that the oldest schemas go, and an effect that is still owed under one is checked against the next.

## The attempt to break it

The finder's script passed with and without a home. The fix has a hole: an effect that is parked in doubt or by a restore, and that an operator retries, is checked against the new schema and parked again after every retry. See retry-meets-new-schema.
