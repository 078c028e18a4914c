# An undo got another default than its call, if that took the place of a null

## How it showed

A tester of recent fixes found it, with real processes. A model in strict mode sends `null` for what it would leave out, and a Zod transform replaced that with today's date. The call held Monday, its workflow aborted on Tuesday, and the undo released Tuesday. A Pydantic validator did the same.

## Cause

The fix of [default-of-another-day](default-of-another-day.md) looked only at members that were absent, in the gateway and in both SDKs.

## Fix

A null counts as left out. The gateway asks a worker for the defaults of a call that has one, and the value that replaces it is logged if it parses to itself. Otherwise the worker refuses the call.

## Tests

The rows `nullish` and `nullable` and the tool `lateForNull` in sdk/typescript/test/records.test.ts, and the two tests of nulls in sdk/python/tests/test_values.py. A row of `TestAWorkerIsAskedForDefaultsOnlyIfACallMayLeaveSomethingOut` expected that a null asks no worker, and now expects that it does.

## Cost

A reversible call whose arguments contain `null` takes one more round trip to a worker. A null that becomes a value which is no valid argument is refused, even if that value is fixed.

## The attempt to break it

In Python, a null was replaced with the present day by validators of a parameter, an aliased field, a model, a dataclass, a TypedDict, a list, a set and a mapping, and the day changed before the undo. Each undo got its call's value. A field that is excluded from JSON had its call refused, and nulls that nothing replaces stayed null. TypeScript was not tried.
