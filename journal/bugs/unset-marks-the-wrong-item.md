# unset-marks-the-wrong-item: a field that the caller had set arrived as unset, in a list that its type sorts

## How it showed

A tester of recent fixes found it. A function took a list of patches, which a validator sorted by id. One patch had `active=False`, and that was missing from its `model_dump(exclude_unset=True)`, so the account stayed open. The fix of [made-default-arrives-set](made-default-arrives-set.md) had caused it.

## Cause

The caller listed the unset fields by their places in its own value. The worker applied that list to what the validators had made of it.

## Fix

If the type moves a model, the caller lists the fields by their places in the converted value. It also sends that value, unless converting it again would change it.
The worker never marks a field that has neither its default nor the value that was sent at its place, since it may have a validator that the caller lacks. In that case a field that has its default could still be taken for set or unset wrongly. [made-default-arrives-set](made-default-arrives-set.md) has the fix of that, and what remains.

## Tests

`test_unset_fields_follow_their_item_if_a_type_moves_it` and the test after it, in sdk/python/tests/test_value_meaning.py.

## Cost

Such an argument is logged in its converted order, so a submitted id is `ID_REUSED` across this change of SDK. Its validators run a few more times in the caller.

## The attempt to break it

Sent lists of models through validators that sort, merge, copy, reverse, shorten or extend them, and no field that was set was lost. After the last three, an unset field with a default factory arrives as set (made-default-set-in-a-moved-item).
