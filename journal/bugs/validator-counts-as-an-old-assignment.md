# validator-counts-as-an-old-assignment: a Python function that assigned nothing was refused for writing an old value

## How it showed

A tester found it. A model's `after` validator derived `in_stock` from the stock. A function read a product, had a tool take the last items, and returned `Receipt(product=product)`. It failed with "a write of the old value would undo that". The fix of [equal-assignment-is-unseen](equal-assignment-is-unseen.md) had caused it.

## Cause

Pydantic runs the validator again on the instance, and the unit counted that assignment as the function's.

## Fix

An assignment is not reported while Pydantic is running one of that object's own model validators. A validator that the function calls itself still counts, and one that changes a value is still a write.

## Tests

`test_a_validator_that_pydantic_runs_again_assigns_no_old_value` in sdk/python/tests/record_tools.py.

## Cost

An assignment to a watched model that has a validator walks the stack. If a validator assigns to another object, is wrapped in a decorator that is no plain function, or runs inside an outer model's wrap validator, as a later tester found, that still counts as the function's assignment. Read the record again after the tool's call.

## The attempt to break it

A tester attacked the fix. The finder's script passes. A tester put the record into a model with its own __init__, a Pydantic dataclass, validate_call, a TypeAdapter, model_validate, a tool and a nested function, and all committed, while a real assignment of the old value was still refused. If the outer model has a wrap validator, the function is still refused, though it committed at ac2fae30 (wrap-validator-counts-as-an-old-assignment). The fix is still better than its bug.
