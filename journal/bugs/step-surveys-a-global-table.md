# step-surveys-a-global-table: a worker lost its lease if its steps named a large table

## How it showed

A tester of recent fixes found it. Each step of 200 Python workflows looked up a row of a global table of 5,000. They had taken 3 seconds, and after the fix of [step-picks-from-afar](step-picks-from-afar.md) they had not ended in 100, and the worker's lease kept expiring.

## Cause

Before each step the SDK walked up to 10,000 references, which took 40 ms. A hundred threads did that at once, and the heartbeat had to compete with them for the interpreter.

## Fix

The survey looks into no container of over 100 items, and at no more than 500 references.

## Tests

`test_a_step_does_not_survey_a_table` in sdk/python/tests/test_value_meaning.py.

## Cost

More of step-picks-from-afar is open again: a later run gets a copy of an object that lies beyond those limits, unless the step's input, its records or its own closure's plain data hold it.

## The attempt to break it

The finder's script passes. A repair still gets the very object that a step picked from its closure's list of 5 to 20,000 items.
