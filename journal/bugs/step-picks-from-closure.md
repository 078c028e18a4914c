# step-picks-from-closure: a reused step gave a copy of the object that it had picked from its closure

## How it showed

In Python a step was `lambda: team[0]`, and the workflow marked that driver as busy and wrote `team`. After a repair it committed with the driver still free. A tester of the SDKs' values found it.

## Cause

In the fix of [reused-step-is-another-value](reused-step-is-another-value.md), shared objects were looked for only in the step's input and in its function's records.

## Fix

They are also looked for in the lists, dicts, dataclasses and models that the step's own function holds: its closure, its defaults, and the object of a method. A later run gets its own object if an equal one is in the same place. If not, it gets a copy as before, since a step that fills a cache and returns the entry would otherwise never be reused. Globals, and the attributes of plain classes, were not searched: see [step-picks-from-afar](step-picks-from-afar.md).

## Tests

`test_a_reused_step_gives_the_object_that_it_picked_from_its_closure` in sdk/python/tests/test_value_meaning.py.

## Cost

A step whose result can be changed walks once through what its function holds. That was not measured.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. It also held when a rival changed the picked driver's record between the two runs.
