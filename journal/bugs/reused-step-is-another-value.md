# reused-step-is-another-value: a reused step gave the run something else than the first run had got

## How it showed

In Python a step picked one of the records that it was given, and the function marked that driver as busy. After a repair the workflow committed with the driver still free. And after a pause, a dict inside a step's dataclass came back in another order. A tester of the clients found it.

## Cause

The first run got the step's own result, and a later run a deep copy, so its change went to the copy. The JSON of a typed result had its keys sorted. TypeScript and Go copy in every run.

## Fix

A result is recorded with the places at which it shares an object with the step's arguments, or with the records of its transactional function. A later run gets its own objects in those places, in any process. If one is missing or has changed, the step runs again. A result that hides such an object, as in an attribute of a plain class, is not recorded. A typed result keeps its order.

Not recording any such step would have been simpler. But a step that returns `messages + [reply]` would then be paid for in every run, and a person be asked about a new draft for ever.

## Tests

`test_a_repair_changes_the_record_that_a_step_picked` and `test_a_recorded_step_keeps_its_order_and_what_it_shares` in sdk/python/tests/test_value_meaning.py.

## Cost

A step walks through its result and its arguments once more. A recorded result that shares something has a new format, which is [kept from an older SDK](old-worker-misreads-step.md).

## The attempt to break it

The finder's script passes, and a step that returns a part of its input gives a repair the run's own object. A step that picks the object from its closure still gives the repair a copy, and the write is lost (step-picks-from-closure). The fix also stops recording a step whose result is a dict keyed by UUIDs or dates from its arguments (step-keyed-by-argument), and a worker of the last release takes the new record's envelope for the result (old-worker-misreads-step).
