# long-number-breaks-a-sound-tool: twenty digits break a tool that has no Decimal

**Fixed.** Found by a model that was asked to break the fix of [agent-rounds-a-models-amount](agent-rounds-a-models-amount.md).

## How it showed

A model wrote a third as twenty digits. A parameter with `Any` got a `Decimal`, and its tool raised. A strict model's date was refused. Both worked in 0.3.0.

## Cause

Every long number was put back, whatever the hint, and the arguments were then validated as Python and not as JSON.

## Fix

Digits are put back only where the tool's JSON Schema may stand for a `Decimal` or an `int`. If there is no such number, the framework validates as it would without Sluice.
A tool that the cluster lists keeps the digits of a value with no type too, since that is sent on.

## Cost

A `Decimal` whose schema is overridden as a plain number is rounded. So was a local tool's `Any`, until [every fraction with no type became exact](../exact-decimals.md). A strict model that has both a date and a long `Decimal` is still refused, and the model is told.

## Tests

`test_a_models_fraction_is_a_float_only_where_a_type_says_so` in sdk/python/tests/test_agent_values.py.
The script is internal/lab/repro/scripts/clients/long_number_breaks_a_sound_tool.py.

**The attempt to break it,** by a model that had not written it. A fraction of 21 digits for a union of float and str, alone and in a list, and an int of 23 digits, arrived as floats and the exact int in three Python adapters.
