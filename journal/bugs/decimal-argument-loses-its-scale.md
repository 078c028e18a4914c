# decimal-argument-loses-its-scale: 10.50 is 10.5 from a step or a model

**Fixed.** Found by a model that was asked to break the fix of [decimal-scale](decimal-scale.md).

## How it showed

`Decimal("10.50")` arrived as 10.5 from a step's result, and from a model through each Python adapter, as in 0.3.0.

## Cause

Both routes went by way of a float.

## Fix

A step's record keeps each number's text until its type loads it. After a framework has validated a call, the adapter gives each `Decimal` the scale that the model wrote, if the two are equal in value.
To pass the digits to the validator as a string would break one that expects a number.

## Cost

A model's field that has an alias, or an item of a set, still loses its trailing zeros.

## Tests

`test_an_amount_keeps_its_scale` in sdk/python/tests/test_agent_values.py, and `test_a_steps_result_keeps_its_scale` in test_long_numbers.py.
The script is internal/lab/repro/scripts/clients/decimal_argument_loses_its_scale.py.

**The attempt to break it,** by a model that had not written it. Scales held in a model, a list of TypedDicts and a tuple, in three Python adapters. Pydantic AI lost it for a tool whose only parameter is a model: see sole-models-decimal-loses-its-scale.
