# old-worker-misreads-step: a worker of the last release took a step's wrapping for its result

## How it showed

A new Python worker recorded a pure step, and the workflow paused. An older worker resumed it, and committed a refund of 0 where the step had said 4200. A tester of the SDKs' values found it.

## Cause

The unset fields of a result, and the objects that it shares, were recorded in an object around it. A pure step has the same key in both releases, and a model whose fields all have defaults ignored that object's members.

## Fix

A pure step's record is its bare result again. The wrapping is recorded first, under a second key that follows from the step and its result, which an older worker never asks for. Other steps have keys that it does not know.

## Tests

`test_the_record_of_a_step_is_its_bare_result_as_an_older_worker_expects` in sdk/python/tests/test_value_meaning.py. The tester's script runs the last release's SDK itself.

## Cost

A pure step whose result has unset fields, or shares an object, counts as two of its workflow's 4,096 steps.

## The attempt to break it

A second tester read the fix and saw no way to break it, but ran nothing against it.
