# add-to-a-field-with-an-at: an add to a field with an @ in its name committed and changed nothing

## How it showed

A tester of recent fixes found it. Adds to `hits@10` were accepted, and the record stayed absent. `stats..views` stored a list.

## Cause

The fix of [numbered-field-becomes-a-list](numbered-field-becomes-a-list.md) listed the bad spellings, and missed some.

## Fix

The check now tries the add twice on an absent record, and demands objects with the field's parts as names and the value 2. The error says to escape such characters, or to use `get` and `put`.

## Tests

`TestAnAddMayNotMakeAListOfItsRecord` in `internal/catalog`, in which the escaped name is accepted. The finder's script is refused with that error.

## Cost

None.
