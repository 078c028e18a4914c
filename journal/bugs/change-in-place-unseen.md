# change-in-place-unseen: a refund was paid in every run

## How it showed

A tester of the clients and connectors found it, in Python. A record's field was a union `Requested | Paid`, whose members have the same JSON. A function set it to `Paid` in place, and paid.
The payment committed, the record still said `Requested`, and each later workflow paid again.

## Cause

A record that had been read counted as changed only if its JSON had changed. So the check that refuses a value which would be read back as another never saw it.

## Fix

A record has also changed if the class of any of its parts has, in Python and in TypeScript. The write is then checked, and refused, as one that is set.

The tester also saw that a collection could not be an argument of a transactional function, since the search for changed arguments read it. It is now left out of that search.

## Tests

"a change in place that JSON hides is refused", in sdk/python/tests/test_records.py and sdk/typescript/test/records.test.ts, and `test_a_collection_may_be_an_argument`. Go has no changes in place.

## Cost

Each comparison of a record also walks through its parts.

## The attempt to break it

Twelve kinds of Python record were read, or given an equal value of another class, before and after the fix, and no wrong commit was seen. An equal tuple in the place of a list in an untyped record is now a TypeError, and a RootModel with its own __iter__ that another program has stored can no longer be read.
