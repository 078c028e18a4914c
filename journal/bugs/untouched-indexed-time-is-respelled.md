# untouched-indexed-time-is-respelled: a search missed a time after another field had changed

## How it showed

A tester of the clients found it. TypeScript booked a slot if a search for its time found nothing, and stored `10:00:00.000Z`. Python set `paid`, and the time became `10:00:00Z`. The next search missed it, and the slot was booked twice. Go and TypeScript respelled times in the same way.

## Cause

The fix of [untouched-time-is-rewritten](untouched-time-is-rewritten.md) kept a text only if it said more than the type can hold. But a search compares texts.

## Fix

All three SDKs keep the text of an unchanged time, if it is the very time that was loaded. Python does the same for a duration, a UUID and a `Decimal`. A field that is a string is treated as before: see [kept-text-undoes-an-assignment](kept-text-undoes-an-assignment.md).
A value that the type has put in the place of another is still written, and a `set` still respells an indexed value for which its own SDK can search, as [kept-time-undoes-a-set](kept-time-undoes-a-set.md) requires. Python and Go cannot search for a time with a zone, so their `set` keeps it. What is left is [set-rewrites-an-untouched-member](set-rewrites-an-untouched-member.md).

## Tests

`test_an_untouched_member_keeps_its_spelling` and the test after it in sdk/python/tests/test_shared_records.py, "an untouched time in UTC keeps the text by which another language searches for it" in sdk/typescript/test/records.test.ts, and `TestAWriteKeepsTheStoredNamesAndTimes` in client/values_internal_test.go.

## Cost

More writes load their record once more. To give a time with a zone the spelling of Python or Go, delete the record and set it.

## The attempt to break it

This was done at d003c86d, before the fix was narrowed. The finder's script passes. A tester of recent fixes compared assignments and sets after a change of type with ac2fae30, in Python and TypeScript. TypeScript's Dates are right, but an assigned string or UUID can keep its old text, so that a search misses it ([kept-text-undoes-an-assignment](kept-text-undoes-an-assignment.md)). The fix is better than its bug for times, but not for Python's strings that look like numbers. Go's part was only read.
