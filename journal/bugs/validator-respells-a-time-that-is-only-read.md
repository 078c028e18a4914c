# validator-respells-a-time-that-is-only-read: a Python function that only read a record rewrote its indexed time

## How it showed

A tester found it. A model's `after` validator assigned `self.at = self.at.replace(microsecond=0)`, and a function only put the record into another model. The time that TypeScript had stored was written in Python's spelling, so TypeScript's next search missed it, and booked the slot twice. The fix of [equal-assignment-is-unseen](equal-assignment-is-unseen.md) had caused it.

## Cause

Pydantic runs such a validator again on an instance that is put into another model. The unit took any other object in an indexed time for a write.

## Fix

That part of the fix is undone in Python, where an equal time is no change. TypeScript keeps it, since a schema makes a new value and never assigns to a record.

## Tests

`test_a_record_that_is_validated_again_keeps_the_text_of_its_time` in sdk/python/tests/test_records.py. It uses a date, since another fix had meanwhile kept the text of a time with a zone, though the record was still written.

## Cost

The second form of [equal-assignment-is-unseen](equal-assignment-is-unseen.md) is open again in Python. It is the lesser bug, since it takes a deliberate assignment, and a `set` does that job.

## The attempt to break it

A tester attacked the fix. The finder's script passes, so a function that only puts the record into another model leaves its time alone. A tester also saw that a UUID which is assigned beside another change is found by a search. No regression was found, and the fix is better than its bug.
