# default-changes-in-flight: a worker's default replaced the value that the sender had seen

## How it showed

A Python model was submitted as 500 USD, and was paid as 500 EUR by a worker whose default currency was another. A tester of the SDKs' values found it.

## Cause

Since the fix of [unset-fields-become-set](unset-fields-become-set.md), an argument or an input left out each unset field that had its default. A default is no part of a contract, so it may differ in the process that loads the value.

## Fix

Only a default that holds nothing is left out: `None`, an empty collection, or a model made of those. Any other value is sent, as it was before. What remained was [empty-default-changes](empty-default-changes.md).

## Tests

`test_a_default_that_says_something_is_the_senders` in sdk/python/tests/test_value_meaning.py.

## Cost

This undoes a part of that fix. An unset field with a default such as `True` or `"USD"` arrived as set again, until the fix of [made-default-arrives-set](made-default-arrives-set.md). `test_an_argument_has_only_the_fields_that_were_set` therefore has an empty list where it had `True`.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. But the fix has [an unset empty string arrive as set](empty-string-arrives-set.md).
