# alias-missed-in-a-union: a field that was given by its alias got its default, in a union or in a filtered list

## How it showed

A tester of recent fixes found it, as what remained of [alias-gets-the-default](alias-gets-the-default.md). For `Card | Bank`, `{"bankAccount": "NO93"}` arrived as an empty `Card`. An item of a list that a validator filtered lost its `isInsured`.

## Cause

The SDK looked for aliases only in the class that had been picked without them, and paired the loaded items with their JSON by position.

## Fix

If the JSON still has an alias without its field's name, Pydantic loads it by aliases too. That would let an alias win over a name. So if the same JSON gives some field both ways with two values, or has an alias that is another field's name, the value is refused, unless the aliases add nothing.

## Tests

`test_an_alias_counts_in_any_class_of_a_union_and_in_an_item_that_is_moved` in sdk/python/tests/test_value_meaning.py.

## Cost

A value whose type has aliases is parsed and walked once more. An alias that is the name of a field anywhere in the type still counts as that name in such places.

## The attempt to break it

Sent ten values whose free-form dicts, extras or unions have keys that are aliases, and none arrived changed. If the model also has an alias that is another field's name, a valid value is now refused (alias-in-a-dict-refuses-its-model).
