# kept-payload-hides-an-alias: a model that kept its payload lost a field that was given by its alias

## How it showed

A tester found it, as a result of the fix of [alias-in-a-dict-refuses-its-model](alias-in-a-dict-refuses-its-model.md). A validator copied its input into a dict. For `Card | Bank`, `{"bankAccount": "NO93"}` then committed as an empty `Card`.

## Cause

An alias did not count as missed if some dict of the loaded value had that key, and the copy of the payload had it.

## Fix

The counting is gone. JSON that still has an alias is loaded by aliases too, unless an alias could then win over a field's name. In that case the SDK renames the aliases in a copy, and loads that by names.
If the copy has the same classes and the same fields set, the aliases were only keys of dicts, and the first value stands. Otherwise the value is refused.

## Tests

`test_a_kept_payload_hides_no_alias` in sdk/python/tests/test_value_meaning.py. The test of the earlier bug passes unchanged.

## Cost

A value whose free-form dict has a key that is an alias is validated twice.

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. Seven of eight records with aliases as keys of dicts came back equal. The eighth, with an alias that is another field's name and a validator that demands the dict's key, is now refused, and worked at dda6b0bf.
