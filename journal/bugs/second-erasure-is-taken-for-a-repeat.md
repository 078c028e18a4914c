# second-erasure-is-taken-for-a-repeat: a second, different PATCH is dropped

**Fixed.** Found by a model that was asked to break the fix of [agent-sends-null-for-an-omitted-argument](agent-sends-null-for-an-omitted-argument.md).

## How it showed

A model sent `{email: null}` and then `{phone: null}`. The second was answered as a repeat, and the workflow committed with the phone in place. In 0.3.0 the first call had erased both.

## Cause

Calls were compared with their defaults filled in, although an omitted argument and a null now differ on the wire.

## Fix

The Python adapters also compare the empty values that a call spells out, where its tool can tell: a configured tool's nulls, and the fields of a Pydantic model.
If each call has one that the other lacks, both are made. If the second has no new one, it is a repeat. If it only has more, the workflow aborts: that may be a wider erasure, or the same charge with `note: null` added.
TypeScript compares what a schema has made of the arguments, in which the two already differ.

## Cost

A repeat that adds such a null aborts, and one that swaps it for another is made twice. In the Agents SDK's strict mode no optional null is sent at all, as before.

## Tests

`test_calls_that_erase_other_members_are_no_repeats` in sdk/python/tests/test_agent_values.py.
The script is internal/lab/repro/scripts/clients/second_erasure_is_taken_for_a_repeat.py.

**The attempt to break it,** by a model that had not written it. Two patches that each spell out a default of True are still taken for a repeat: see patch-to-a-default-is-taken-for-a-repeat.

Making both calls [charged twice](swapped-nulls-charge-twice.md), and taking fewer nulls for a repeat [dropped a call](wider-filter-is-taken-for-a-repeat.md). Both cases now abort, unless the function only writes blindly or declares `repeat`.
