# A retried effect was checked against a later schema

## How it showed

A tester of recent fixes found it, with real processes. A committed mail was parked, its tool gained a required argument, and every retry parked it again.

## Cause

A retry gives an effect the present version of the configuration, and the fix of [schema-change-parks-owed](schema-change-parks-owed.md) chose the schema by that version.

## Fix

An effect keeps the version of its commit. A retry is filled under that version's schema, or else under the retry's own, which an operator may have widened for it.

## Tests

`TestARetriedEffectIsFilledUnderTheSchemaOfItsCommit`.

## Cost

An effect has a new field.

## The attempt to break it

The finder's script passes, both when a lost answer and when a restore parks the effect. The fix was read, and nothing else was tried.
