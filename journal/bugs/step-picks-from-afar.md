# step-picks-from-afar: a reused step gives a copy of an object that it reached through other code

**Closed** by rule 5 of [the contract](../python-sdk.md): a step gives a copy in the first run too.

## How it showed

This is what remained of [step-picks-from-closure](step-picks-from-closure.md), and the author of that fix found it. A Python step returned an object that it had reached through a global, an attribute of a plain class, or another function's closure. The first run got that very object, and a later run a copy, so a change to it was lost.

That is fixed. **It is still open** for an object that lies behind an object or the code of a library, such as a `UserList` or an ORM's session, in a container of over 100 items, or behind 500 nearer values. Give the step what it picks from as its input, or have it return a key.

## Cause

Sluice looked for the object only in the step's input, its function's records, and the plain data that its own function holds.

## Fix

Before a step's code runs, the SDK surveys what that code can reach by name: closures, the globals that it names, the attributes and methods of the program's own classes, context variables and thread-local values.
If a part of the result was in such a place, and still is, the place is recorded. A later run gets its own object if an equal one is there. An instance of a plain class is compared by its attributes.

The survey comes before the step, since an object that the step has only left behind must not count. A model's client may keep its last answer, and a later run would find another workflow's there.

## What remains, and why

Following libraries' references would walk through the whole process at each step. Copying in the first run too, as TypeScript and Go do, would silently lose the writes of programs that work today.

Without that walk, these two executions show the SDK the same calls and the same result, which something else holds too:

1. A step returns a driver from a library's list, and the workflow marks it as busy. A later run must not be given a copy.
2. A step returns a model's answer, which its client also keeps in a list, and the workflow edits it. A later run must be given a copy, since the step is paid for once.

## Attempts that failed

Two rules were built, and run against a real cluster. Each aborts a run that has changed its copy of a reused result.

| the rule applies | execution 1 | execution 2 | a workflow edits an answer that nothing else holds |
| --- | --- | --- | --- |
| to every result | aborts | aborts | aborts |
| if a count of references showed that something else held the result | aborts | aborts | commits |

Both were dropped, since a correct program would pass its tests and then fail at its first repair. Running the step again in place of the abort would give a submitted workflow another draft after each answer, which is how an attempt at [unseen-step-input](unseen-step-input.md) failed.
A count also misses a holder that keeps weak references, as an ORM's session may.

**No fix is left to try** while execution 2 must be paid for once. Teaching the survey one more class, or raising its limits, would only move the boundary.

## Tests

`TestStepPicksFromAfar` in internal/lab/repro, and `test_a_reused_step_gives_the_object_that_it_reached_through_other_code` and the test after it in sdk/python/tests/test_value_meaning.py.
`TestStepPicksThroughALibrary` in internal/lab/repro is expected to fail.

## Cost

Each step that runs is surveyed once. That took 0.05 ms for a function that calls a model through a helper. The limits keep it short for one that [names a large table](step-surveys-a-global-table.md).

## The attempt to break it

A repair finds an object in a list of a plain class, but still gets a copy of one that is in a set, is a dict's key, holds a lambda or a timestamp, or was changed by the step. The survey costs so much that a worker whose step names a table of 1,000 to 5,000 rows lost its lease repeatedly (step-surveys-a-global-table).
