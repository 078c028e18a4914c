# wider-filter-is-taken-for-a-repeat: a call that leaves out a field which the first spelled out is dropped

**Fixed.** Found by a model that tested the fixes of a model's repeats from outside.

## How it showed

A function ends the sessions that match `where.model_dump(exclude_unset=True)`. A model called it with `{admin: false}`, which is that field's default, and then with `{}`. All three Python adapters answered the second as a repeat, and committed with the admin's session in place.

## Promise

[A repeat](../../docs/contract.md#a-repeated-call) has the same arguments, and [the SDKs' rules](../../docs/protocol/sdks.md#repeats) say that the defaults which it spells out have not changed. The Python SDK of 0.3.0 has it too.

## Cause

`what_has_changed` in `_agents/repeats.py` tests `arguments.spelled <= first.arguments.spelled`. That assumes that fewer fields do less, which is true of a patch and false of a filter.

## Fix

Any difference in `spelled` is a change.

## Cost

A true repeat that leaves out a default aborts, as one that adds a default does.

## Tests

`test_calls_that_erase_other_members_are_no_repeats` in sdk/python/tests/test_agent_values.py. Its case with fewer nulls asserted a repeat, and now asserts the abort.
The script is internal/lab/repro/scripts/clients/wider_filter_is_taken_for_a_repeat.py.
