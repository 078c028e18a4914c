# undo-gets-another-default: an undo got other arguments than its call

## How it showed

With `.default(() => randomUUID())` in a reversible function's schema, the undo released another reference than the call had held, so the hold stood. Python did the same with a `default_factory`.

## Cause

The cluster kept the arguments as they were given, and each invocation filled in the defaults anew.

## Fix

The caller of a reversible function fills in its defaults, so they are logged with the call. For a caller that does not have the function, the worker loads the arguments twice before the call, and refuses it if the two differ. Go has no defaults.

Two loads in a row can agree on a default that changes slowly, such as today's date. That matters only to a caller without the function: see [default-of-another-day](default-of-another-day.md).

## Tests

`TestUndoGetsAnotherDefault` in internal/lab/repro, and `test_an_undo_gets_the_defaults_of_its_call` with its TypeScript twin.

## Cost

A default that is made at random makes the call a new one in each repair, so the earlier call is undone.

## The attempt to break it

A caller without the function could leave out a default such as today's date, on which two loads agree. That was run, and is fixed in [default-of-another-day](default-of-another-day.md).

## Who found it

A reviewer of the SDKs found it at 1ecd375.
