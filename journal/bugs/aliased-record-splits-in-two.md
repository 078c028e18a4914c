# aliased-record-splits-in-two: Python read a record by its aliases, and wrote it by its names

**Closed** by rule 4 of [the contract](../python-sdk.md): only the alias is read or written, and a record with the other name is an error.

## How it showed

**Open in part.** A tester of the clients found it. TypeScript stored `{"crateCount": 3}`. A Python model with `alias_generator=to_camel` added 10, and stored `{"crateCount": 3, "crate_count": 13}`. From then on each language missed the other's updates, with no error.

## Cause

Since [alias-gets-the-default](alias-gets-the-default.md) an optional field is read by its alias, but it was always written by its name. The alias was kept as a member that the type does not know.

## Fix

A write moves each stored member to its field's name, makes the new JSON as before, and moves the members back. If the record uses only aliases, the fields that it lacked get theirs too. The result is loaded again, and must be the same value.
The write is refused if an alias is a path, if two objects of one class spell a field differently, or if the collection has an index on the field's name, which would miss the record.

The bug stays open for a record that has both a name and its alias. A new record is written by the fields' names, and another worker may add an alias. Python also stores both if a dict or a model's extra members have the alias.
The name then wins, and the alias stays as an unknown member. To refuse such a read was tried and undone: see [own-write-makes-a-record-unreadable](own-write-makes-a-record-unreadable.md). To drop either member would take it from the workers that read only that one.

## Tests

The tests of aliases in sdk/python/tests/test_shared_records.py. `TestAliasIsAddedBesideAName` in internal/lab/repro is expected to fail.

## Cost

If a type has aliases, a write loads the record up to five times more. An alias no longer migrates a record to a new name: delete the record and set it.
A record that the bug has split must be stored again with one of its two values. A worker that knows only the alias gets its own default from a record that Python has made, so the fields of a shared type should have the names that the other workers use.

## The attempt to break it

This was done at d003c86d, before the fix was narrowed. The finder's script passes. A tester of recent fixes compared camelCase dicts, extra="allow", computed fields, renamed fields and optional members with ac2fae30. A Python-only program can now commit a record that it can never read ([own-write-makes-a-record-unreadable](own-write-makes-a-record-unreadable.md)), and a default of None can make a record unreadable for TypeScript ([alias-default-breaks-the-other-reader](alias-default-breaks-the-other-reader.md)). With its refusal of reads the fix is not better than its bug.
