# iterable-model-fails-its-workflow: a model with its own `__iter__` failed its workflow

## How it showed

A tester of recent fixes found it, after the fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). In Python a submitted workflow whose input had a `RootModel` that iterates over its list always failed with "too many values to unpack".

## Cause

The check of the input took `iter(model)` for pairs of a name and a value. It also let through the error of an object's own `__getattr__`.

## Fix

A model's fields are listed by Pydantic's own `__iter__`. A part that raises any error when it is spelled is not compared.

## Tests

`test_an_input_may_have_a_model_with_its_own_iter_or_getattr` in sdk/python/tests/test_durable.py.

## Cost

None.
