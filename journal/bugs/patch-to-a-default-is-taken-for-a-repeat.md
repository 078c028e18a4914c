# patch-to-a-default-is-taken-for-a-repeat: a second, different patch is dropped

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A model sent the patches `{mail: true}` and `{texts: true}` to a function that applies `model_dump(exclude_unset=True)`. Both fields default to `True`. In all three Python adapters the second was answered as a repeat, and the workflow committed without it.
[A repeat](../../docs/contract.md#a-repeated-call) must have the same arguments, and [unset fields stay unset](../../docs/python.md#values). 0.3.0 has it too.

## Cause

`Arguments.same` compares calls with their defaults filled in. [The earlier fix](second-erasure-is-taken-for-a-repeat.md), in `Function._blanks`, notes a field that is set only if its value is empty.

## Fix

Each field of a Pydantic model that a call spells out is a part of what the tool is given. One that the first call left out is a change, under [the one rule](../repeats-in-doubt.md).
So a function that only writes is run again, and any other aborts the workflow.

The tester's rule would have made both calls. Then a charge whose repeat spells out `currency` in place of `note` would be made twice. That could already happen with `""`, `0` and `false`, and no longer can.

## Cost

A true repeat of a charge aborts if it spells out a default of a Pydantic model that the first call left out. Nothing shows whether a function looks at `model_fields_set`.

## Tests

`test_a_patch_that_spells_out_another_default_is_no_repeat` in sdk/python/tests/test_agent_repeats.py.
The script is internal/lab/repro/scripts/clients/patch_to_a_default_is_taken_for_a_repeat.py.

**The attempt to break it,** by a model that had not written it. A second call that spells out fewer defaults is still dropped (wider-filter-is-taken-for-a-repeat), and one that swaps its nulls is made twice (swapped-nulls-charge-twice).
