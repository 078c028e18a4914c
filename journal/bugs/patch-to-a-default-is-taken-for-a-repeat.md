# patch-to-a-default-is-taken-for-a-repeat: a second, different patch is dropped

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

A model sent the patches `{mail: true}` and `{texts: true}` to a function that applies `model_dump(exclude_unset=True)`. Both fields default to `True`. In all three Python adapters the second was answered as a repeat, and the workflow committed without it.
[A repeat](../../docs/contract.md#a-repeated-call) must have the same arguments, and [unset fields stay unset](../../docs/python.md#values). 0.3.0 has it too.

## Cause

`Arguments.same` compares calls with their defaults filled in. [The earlier fix](second-erasure-is-taken-for-a-repeat.md), in `Function._blanks`, notes a field that is set only if its value is empty.

## Proposed rule

Note every field of a Pydantic model that is set to its default, whatever that is.

## Tests

The script is internal/lab/repro/scripts/clients/patch_to_a_default_is_taken_for_a_repeat.py.
