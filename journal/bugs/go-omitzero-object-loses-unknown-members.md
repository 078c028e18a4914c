# go-omitzero-object-loses-unknown-members: Go's Set dropped another worker's member of an object that it had left out

## How it showed

A tester of recent fixes found it. A newer worker had stored an address with only a postcode. A Go worker, whose `omitzero` address has only a city, assigned the city, and the postcode was gone.

## Cause

A struct whose known fields are all zero is left out of the JSON with which `Set` compares the stored record. So [the check for unknown members](nested-member-dropped.md) never looked inside it.

## Fix

A write that would replace such an object is refused, as for any other nested object. The error says to add the members to the type, or to delete the record first.

## Tests

`TestAnOmittedObjectDoesNotLoseItsUnknownMembers` in client.

## Cost

A type that unmarshals itself is also refused if it replaces an omitted object whose members it does know.

## The attempt to break it

A tester attacked the fix. The finder's script passes. A tester compared 14 more cases of zero, null, nested, listed and differently cased objects with ac2fae30. No member was lost. The only needless new refusal was for a record that unmarshals itself, which is the listed cost. The fix is better than its bug.
