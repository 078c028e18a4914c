# own-write-makes-a-record-unreadable: Python stored a record that it then refused to read

## How it showed

A tester of recent fixes found it. A program set a record from a camelCase dict, or from a model with extra or computed members. Every later read or scan failed, since a field's name and its alias differed. So did a record whose field had been renamed with an alias.

## Cause

The fix of [aliased-record-splits-in-two](aliased-record-splits-in-two.md) refused a record in which the two differ. But Python itself stores the members that a type has ignored, so such a record need not have had two writers.

## Fix

That part is undone. No read is refused, and a write no longer copies a field to a second name. An alias beside its name is an unknown member again, and the name wins.

## Tests

`test_a_record_that_was_set_by_its_aliases_can_be_read` and the test before it in sdk/python/tests/test_shared_records.py. They replace the test of the refusal.

## Cost

The earlier bug is open again for a record that has both members.

## The attempt to break it

A tester attacked the fix. The finder's scripts pass. A tester ran 60 combinations of a camelCase record, dict or model, with and without extra members, and six changes, and each read back as at ac2fae30. No regression of this fix was found. A record that is stored only by aliases still refuses every write if the type has an index on another aliased field, even one that the record lacks and the function leaves alone, which is a listed cost of the earlier fix. The fix is better than its bug.
