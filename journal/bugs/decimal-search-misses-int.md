# decimal-search-misses-int: a search of an int field for an equal Decimal found nothing

## How it showed

In Python `payments.find(cents=price * 100)` missed the record, so a payment was made twice. A tester of the SDKs' values found it.

## Cause

The fix of [search-spells-value-otherwise](search-spells-value-otherwise.md) gave the `Decimal` to the field's serializer, which wrote it as a string.

## Fix

For a field that holds numbers, a whole `Decimal` is made an integer first. Any other search of a model's field for a `Decimal` that would be spelled as a string is refused.

## Tests

`test_a_search_is_spelled_as_the_record_is_or_is_refused` in sdk/python/tests/test_value_meaning.py.

## Cost

None.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. Nothing new was tried.
