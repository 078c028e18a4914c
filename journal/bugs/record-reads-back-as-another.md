# record-reads-back-as-another: a record committed, and was then read or searched as another value

## How it showed

A tester of the clients found the first five, and suspected the last two. All but the fifth were in Python.

1. A nested `default_factory` gave another value in each read.
2. A search for an address missed a record whose type puts it in lower case.
3. A `float` rounded another worker's number, and the record was written back with that.
4. A dict lost its order, and `move_to_end` was not written.
5. In TypeScript a function's search missed its own write, if the field came from a default.
6. A validator's `KeyError` made `records.get` say that the record was absent.
7. A time with a `ZoneInfo` came back with a fixed offset.

## Cause

Python stored the given JSON and not the loaded one, sorted its keys, and let Pydantic make a float of a `Decimal`. `Mapping.get` catches any `KeyError`. A time equals itself in any zone, so no difference was seen. TypeScript searched the value before its schema had read it.

## Fix

Python stores the loaded form at all depths, in its own order. It refuses to load any number that a float would round, as Go does, and refuses to write a time whose zone has rules. The last two apply to arguments and results too. A `KeyError` while loading is a record that does not fit. TypeScript searches the document that it would write.

## Tests

sdk/python/tests/test_value_meaning.py, from `test_the_key_error_of_a_validator_is_not_an_absent_record` to `test_a_time_that_would_lose_its_zone_is_refused`, and "a search finds its function's own write by a default" in sdk/typescript/test/values.test.ts.

## Cost

A record's members are stored in its type's order. A member with long numbers needs a `Decimal`, and a time must be converted to UTC or to a fixed offset.

## The attempt to break it

The finder's script passes. A dict in a Python model kept its order across workflows, and a TypeScript function found its own write of a record that it had completed after setting it. Nothing broke.
