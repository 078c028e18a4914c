# untouched-time-is-rewritten: a time lost its offset and its microseconds when another member was changed

## How it showed

A tester of the clients and connectors found it. Python stored `2027-01-06T00:30:00.123456+02:00`, and TypeScript set `shipped` in the same record. The time became `2027-01-05T22:30:00.123Z`. Python cut the nanoseconds of Go's times in the same way.

## Cause

A write stored the type's own spelling of every member, and a `Date` or a `datetime` cannot hold all that a time's text says.

## Fix

If the run has read the record, each time whose loaded value is unchanged keeps its stored JSON, if that says more than the type can hold. In a list, an unchanged item is found by its value, so it may move. The times of changed items are matched in order with the equal ones of the items that are left. Go's `time.Time` holds the offset and the nanoseconds.

## Tests

"a time that a function has not changed keeps its stored text" in sdk/typescript/test/records.test.ts, and `test_a_time_that_a_function_has_not_changed_keeps_its_stored_text` in sdk/python/tests/test_records.py.

## Cost

A write that keeps such a time loads the record once more. To read a record and set it no longer respells such times, unless TypeScript has an index on them: delete it first.
A time that the program copies to another member has only what its type holds. If two items have times that the type cannot tell apart, and are both changed and reordered, they may exchange their spellings, since nothing in the value shows which is which.

## The attempt to break it

A tester made 120 random edits of lists, sets and dicts of times in Python, and no value read back wrong. But where a set of times was changed, 25 of 60 writes respelled the record's other times, as all did before the fix.
An explicit set of a day kept the old text: see [kept-time-undoes-a-set](kept-time-undoes-a-set.md).
