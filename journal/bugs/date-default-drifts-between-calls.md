# date-default-drifts-between-calls: a TypeScript tool's default date was one object for all its calls

## How it showed

A tester found it. A read with `.default(new Date(...))` added 10 days to its argument in place, and three equal workflows committed three different due dates. The fix of [copied-default-swallows-an-effect](copied-default-swallows-an-effect.md) in TypeScript had caused it.

## Cause

A default that yields the same object twice was taken to be `() => shared`. But Zod does not copy a literal date, and Zod 4.2 does not copy a literal map or set either.

## Fix

A date is always copied. So is any other plain value that the program's Zod would not copy as a literal default, which the SDK finds by trying.

## Tests

"each call of a tool has its own copy of a default date, map or set" in sdk/typescript/test/records.test.ts.

## Cost

A tool gets a copy of the date in `.default(() => date)`, and with a Zod that does not copy them, of such a map or set. Use that object directly in the tool's function.

## The attempt to break it

A tester attacked the fix. The finder's script passes. A tester found that a literal date, a nested date, a prefault and a literal map are each call's own, and that an array, a map and an object with a date that a function's default names are still shared. No regression was found, and the fix is better than its bug.
