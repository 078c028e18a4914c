# alias-in-a-dict-refuses-its-model: a valid model was refused for a key of its free-form dict

## How it showed

A tester of the adapters found it, as a result of the fix of [alias-missed-in-a-union](alias-missed-in-a-union.md). A model had `id` with the alias `_id`, `number` with the alias `id`, and a dict that held the key `_id`. It was refused as an argument and as a record.

## Cause

The SDK took the dict's key for an alias that it had missed, and loaded the JSON by aliases, which gave `number` the value of `id`.

## Fix

An alias counts as missed only if the JSON has it more often than the dicts of the loaded value have kept it. Counting needs no positions, which a validator may change.
That caused [kept-payload-hides-an-alias](kept-payload-hides-an-alias.md), whose fix has replaced it.

## Tests

`test_a_key_of_a_free_form_dict_is_no_alias` in sdk/python/tests/test_value_meaning.py.

## Cost

The loaded value is walked once more if its JSON has such a key.
