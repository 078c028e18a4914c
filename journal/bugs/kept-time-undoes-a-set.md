# kept-time-undoes-a-set: a search missed the day that had just been set

## How it showed

A tester of recent fixes found it. A Python function read a record whose day TypeScript had stored as `2027-01-06T00:00:00.000Z`, and set it with that day. A search for the day found nothing.
In TypeScript an empty text, which the schema replaced with today's date, stayed in the record after that date had been set.

## Cause

The fix of [untouched-time-is-rewritten](untouched-time-is-rewritten.md) kept any stored scalar that the type had turned into a time, even in an indexed field of a record that was set.

## Fix

A text is kept only if it is the very time that was loaded, and has an offset or digits that the type has dropped. In TypeScript an indexed field of a record that is set never keeps its text.
Python has no such rule, since it refuses to search for a time with an offset, which every time from Go has. A time with nanoseconds and no offset keeps its text there, so only a search for that text finds it.

## Tests

"a time that is set is found by a search, and replaces a text that is no time" in sdk/typescript/test/records.test.ts, and `test_a_time_that_is_set_is_found_by_a_search` in sdk/python/tests/test_records.py.
This fix also had the earlier one's TypeScript test expect a bare day to be respelled. That was a mistake, and the test is as it was again: see [untouched-naive-time-is-shifted](untouched-naive-time-is-shifted.md).

## Cost

In TypeScript a set of a whole record drops what its type cannot hold of an indexed time, as it did before the earlier fix. Change the record in place to keep that. To assign an equal time in place was no change, so that text stayed, which was [equal-assignment-is-unseen](equal-assignment-is-unseen.md).

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. In TypeScript an untouched time with no zone, a bare day and an epoch number are rewritten again, as at dda6b0bf: see [untouched-naive-time-is-shifted](untouched-naive-time-is-shifted.md). Python's part was only read.
