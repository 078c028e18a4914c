# vercel-repeat-charges-twice: a model's repeat is charged twice through the Vercel adapter

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A model repeated `pay_order("17")`, which calls a `charge` that declares `repeat`. The order was charged 1,000 for 500. Python charged once.

## Cause

Each effect had one flag for two ideas: a write that doubles nothing, and a call that is meant twice. A function whose effects all had the flag counted as one that only wrote records.

## Fix

The flag is gone. A function only wrote records if all its effects are the SDK's own writes.
The same tester saw that a repeat which spells out a default was made again. The adapter now also compares the arguments as validated, as Python's do.

## Cost

The adapter validates a function's arguments once more.

## Tests

"a function does not inherit repeat" and "a repeat may spell out a default" in sdk/typescript/test/repeats.test.ts failed before the fix. sdk/python/tests/test_agent_repeats.py has the first for the other adapters.

**The attempt to break it,** by a model that had not written it. Tried repeats with extra members, nulls, transformed arguments and setters. Nothing was charged twice, and no different call was dropped.
