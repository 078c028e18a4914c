# linked-input-blocks-the-worker: an input of 33 linked tasks lost the worker's lease

## How it showed

A tester of recent fixes found it, after the fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). A schema resolved each task's dependencies to the tasks themselves. That blocked a TypeScript worker until its lease expired, and took 27 seconds in Python.

## Cause

The check of the input walked every path through shared objects.

## Fix

It looks into each object once, and without recursion.

## Tests

"an input's objects are not walked once for each path to them" in sdk/typescript/test/durable.test.ts, and `test_an_inputs_objects_are_not_walked_once_for_each_path_to_them` in sdk/python/tests/test_durable.py.

## Cost

None. The check still takes time in proportion to all that the parsed input reaches.
