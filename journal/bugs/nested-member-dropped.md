# nested-member-dropped: an older worker deleted a newer worker's member

## How it showed

A worker whose type lacked `to.street` set `shipped`, and the street was gone. Go's `Set` dropped every unknown member. So did Python and TypeScript, if one function read a record and another wrote it.

## Cause

Only top-level unknown members were kept, only within one transactional function, and not at all in Go.

## Fix

In all three SDKs a run keeps the JSON of each record that it has read. A write carries over every member that the type does not know, at any depth, if the nested object that holds it is unchanged, or its list has only grown. Otherwise the write is refused, since the street may belong to the old city. The error says to add the member to the type, or to delete the record first. A write of a record that the run has not read replaces it, as before.

## Tests

`TestNestedMemberDropped` in internal/lab/repro; the last two tests of sdk/python/tests/test_values.py, their twin in sdk/typescript/test/records.test.ts, and `TestSetKeepsUnknownMembersOrRefuses` in client.

## Cost

A write loads the stored record once more. During a rolling change, an older worker cannot change a nested object to which a newer one has added a member.

## The attempt to break it

The three versions were read, for deleted keys, unions and Go's `omitempty`, and their tests were run. No member is lost. Beside an unknown member, Go took a nested `omitempty` member that is stored as zero for unknown too, and refused a change of that object. It now asks the type, as `TestAMemberThatIsOmittedAsZeroIsNotTakenForUnknown` shows.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
