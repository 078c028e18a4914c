# untouched-naive-time-is-shifted: a write of another field moved a time that had no zone

## How it showed

A tester of recent fixes found it. A TypeScript worker in Oslo added one to a counter, and the record's `2027-01-06T10:00:00` became `2027-01-06T09:00:00.000Z`. A bare day and a number of milliseconds were rewritten too.

## Cause

The fix of [kept-time-undoes-a-set](kept-time-undoes-a-set.md) kept a stored time only for its offset or its digits. A `Date` cannot lack a zone either.

## Fix

Those three forms are kept, if they are the very time that was loaded. An indexed field of a record that is set is still written as the schema writes it.
Python is unchanged. Its types hold a time with no zone, and a bare day, as they are. It rewrites a number as the same instant, whatever the worker's zone.

## Tests

"an untouched time with no zone, a bare day and a number stay as they are" in sdk/typescript/test/records.test.ts. "a time that a function has not changed keeps its stored text" again requires that a bare day is kept.

## Cost

A search for a `Date` does not find a time that is kept in such a form, as it did not before the write.

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. Workers in UTC and in Oslo changed a record with nine forms of a time, one of them in the hour that summer time skips. Seven untouched forms were kept, and every time that was changed, even by a millisecond, was written. `2027-01` and `01/06/2027 10:00` are still rewritten, as at dda6b0bf. The fix is better than its bug.
