# kept-text-undoes-an-assignment: a search missed a string or a UUID that had been assigned

## How it showed

A tester of recent fixes found it. A record had the phone `+4790000000`, and its type gained a validator that keeps only digits. A function assigned `4790000000`, but the old text stayed, and a search missed the record. So it was with a UUID, and in TypeScript with a string that a transform normalizes as a time.

## Cause

The fix of [untouched-indexed-time-is-respelled](untouched-indexed-time-is-respelled.md) compared two texts as numbers, UUIDs or times, whatever the field's type. And only the assignment of a date or a time was noted.

## Fix

That fix now applies only where the loaded value is a time, or in Python a duration, a UUID or a `Decimal`. If the record is written, Python respells each of those that has been assigned to an indexed field. The assignment alone is no write, because of [validator-respells-a-time-that-is-only-read](validator-respells-a-time-that-is-only-read.md).
A string keeps another text only as it did before that fix: if it is a time whose digits, or in TypeScript whose offset, a write would lose. An assignment of the equal string is still not seen there, so set that record.

## Tests

`test_an_assigned_value_does_not_keep_its_old_text` in sdk/python/tests/test_shared_records.py, and "a string that is assigned does not keep the text of an equal time" in sdk/typescript/test/records.test.ts.

## Cost

A type that normalizes a string rewrites it at any write of the record, as it did before. So does a validator that assigns an indexed day, UUID or the like again after it was loaded. Go is unchanged, since its `string` has the stored text unless a type unmarshals itself.

## The attempt to break it

A tester attacked the fix. The finder's scripts pass, apart from the renamed and indexed field that is a listed cost. A tester compared times in 13 kinds of Python container and 35 TypeScript combinations of a text and a schema with ac2fae30, and none lost digits or an offset that was kept there. Assigned UUIDs and decimals were respelled. An indexed UUID in an old spelling is no longer respelled by a write of another field, as it was at ac2fae30, so a migration must set the record. The fix is better than its bug.
