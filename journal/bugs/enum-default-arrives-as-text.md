# enum-default-arrives-as-text: a dry run paid

## How it showed

A tester of recent fixes found it, after the first fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). A Python workflow with `mode: str = Mode.DRY` was given `"dry"`, so `mode is Mode.DRY` was false.

## Cause

The default was recorded as JSON, and loaded through the parameter's hint.

## Fix

The recording of defaults was undone. [workflow-input-default-made-anew](workflow-input-default-made-anew.md) has the rule that replaces it, which never rewrites an input.

## Tests

`test_the_other_defaults_of_an_input_are_left_as_they_are` in sdk/python/tests/test_durable.py.

## Cost

None beyond that rule's.

## The attempt to break it

All four cases of the first script are dry runs again. Nothing was found.
