# derived-field-sets-a-lists-defaults: a list's unset fields arrived as set if only the worker derived a field from a default

## How it showed

A tester found it. Only the worker's release had a validator, which made a link from a token with a `default_factory`. Every unset field of a list of patches arrived as set, so `active: True` reopened a closed account. A fix of [made-default-arrives-set](made-default-arrives-set.md) had caused it.

## Cause

The worker looked for each item by its values, found none since the link had changed, and dropped what the items' places had rightly told it.

## Fix

An item that cannot be found by its values is taken to be at its old place, unless another item that was sent is there. For an item that has not moved, the worker keeps what its place says, as it did before that fix.

## Tests

`test_a_field_that_only_the_worker_derives_sets_no_other` in sdk/python/tests/test_value_meaning.py.

## Cost

If only the worker's type both derives such a field and rearranges the list, the items are still marked by their places. That is listed in made-default-arrives-set.

## The attempt to break it

A tester attacked the fix. The finder's script passes. A tester sent 120 combinations of a worker's validators and an order of items to a separate worker. 24 were wrong at ac2fae30 and 15 of those are wrong now, and no right one became wrong. In each of the 15 the worker both changes the items and sorts or shortens the list. In three of them it only lowers a given string and sorts by a made default, which the list of open cases does not name. The fix is better than its bug.
