# search-spells-value-otherwise: a search missed a record that had its value

## How it showed

In Python a search for `Decimal(5)` missed a model that had it. A tester of the clients found that, and suspected two more: a search for a time missed the same time in another zone, and a search for `10**30` missed the function's own write of `1e30`.

## Cause

The cluster compares JSON, and the SDK spelled the value without the field's type. A model stores a `Decimal` as a string, in which "5" is not "5.0". A function's own writes were compared by Python's `==`.

## Fix

Python spells the value with the model's own serializers, and compares its own writes as the cluster does. A search for a time with an offset, or for a `Decimal` that is stored as a string, is refused, since equal values have many spellings. Go refuses a `time.Time`.

## Tests

`test_a_search_is_spelled_as_the_record_is_or_is_refused` in sdk/python/tests/test_value_meaning.py, and `TestATimeCannotBeSearchedFor` in client.

## Cost

Such a search must use an integer, or the stored string.

## The attempt to break it

The finder's script passes. Of fourteen searches of a Pydantic model by integers, UUIDs, dates, enums, naive times, durations, booleans and Decimals, twelve found the record and one was refused as documented. A search of an int field for an equal Decimal now silently finds nothing, which it did find before the fix (decimal-search-misses-int).
