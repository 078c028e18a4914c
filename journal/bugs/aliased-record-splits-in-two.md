# aliased-record-splits-in-two: Python read a record by its aliases, and wrote it by its names

## How it showed

A tester of the clients found it. TypeScript stored `{"crateCount": 3}`. A Python model with `alias_generator=to_camel` added 10, and stored `{"crateCount": 3, "crate_count": 13}`. From then on each language missed the other's updates, with no error.

## Cause

Since [alias-gets-the-default](alias-gets-the-default.md) an optional field is read by its alias, but it was always written by its name. The alias was kept as a member that the type does not know.

## Fix

A write moves each stored member to its field's name, makes the new JSON as before, and moves the members back. If the record uses only aliases, the fields that it lacked get theirs too. The result is loaded again, and must be the same value.
The write is refused if an alias is a path, if two objects of one class spell a field differently, or if the collection has an index on the field's name, which would miss the record.

A record that has no alias, such as a new one, is still written by the fields' names, and another worker may then add an alias beside a name. So a record in which the two differ is refused when it is read. If they are equal, both are written.

## Tests

The first four tests in sdk/python/tests/test_shared_records.py.

## Cost

If a type has aliases, a read loads the record once more, and a write up to five times more. An alias no longer migrates a record to a new name: delete the record and set it.
A record that the bug has split must be stored again with one of its two values. A worker that knows only the alias gets its own default from a record that Python has made, so the fields of a shared type should have the names that the other workers use.
