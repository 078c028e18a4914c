# step-keyed-by-argument: a step whose result was keyed by its arguments was never recorded

## How it showed

A Python step took a list of UUIDs, and returned a dict with those as its keys. It was paid for in every run, and a person was asked until the workflow was parked. A tester of the SDKs' values found it.

## Cause

In the fix of [reused-step-is-another-value](reused-step-is-another-value.md), a mapping's keys were not visited. So each counted as an argument that the result hides, and such a result is not recorded.

## Fix

Keys are visited, and only an object that can be changed counts as hidden. A result that is dropped for hiding one now logs a warning.

## Tests

`test_a_step_whose_result_is_keyed_by_its_arguments_is_recorded` in sdk/python/tests/test_value_meaning.py.

## Cost

None.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. Nothing new was tried.
