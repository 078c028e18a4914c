# sole-models-decimal-loses-its-scale: 10.50 is 10.5 if a tool's only parameter is a model

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

With Pydantic AI, a model wrote `{"amount": 10.50}` for `def bill(tx, invoice: Invoice)`. The tool got `Decimal("10.5")`, and committed "EUR 10.5".
[The earlier fix](decimal-argument-loses-its-scale.md) gives each `Decimal` the scale that the model wrote. 0.3.0 has it too.

## Cause

Pydantic AI shows a sole model's fields as the tool's arguments. `restore_scales` in `_agents/arguments.py` looks for `invoice` in the text, and finds none.

## Fix

In Pydantic AI, a tool's only parameter is also matched with the whole text.

## Tests

`test_an_amount_keeps_its_scale_in_a_tools_only_model` in sdk/python/tests/test_agent_values.py.
The script is internal/lab/repro/scripts/clients/sole_models_decimal_loses_its_scale.py.

**The attempt to break it,** by a model that had not written it. In Pydantic AI 10.50 kept its scale in a sole dataclass, TypedDict, dict, and a model whose field has the parameter's name. A field with an alias lost it, which is a recorded cost.
