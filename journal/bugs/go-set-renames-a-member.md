# go-set-renames-a-member: Go's `Set` changed the case of a member's name

**Closed** by rule 4 of [the contract](../sdk-contract.md): a stored name in another case is an error at the read.

## How it showed

**Open in part.** A tester of the clients found it. Python stored `"shipped": true`. A Go struct with `Shipped bool` and no tag changed another field, and stored `"Shipped": true`. Python then read its default, and a search missed the record.
A developer found two relatives. A stored `false` was dropped under `omitempty`, though another type's default may be true. And an object whose name differed in case lost the members that Go does not know.

## Cause

encoding/json ignores case when it reads, and `Set` stored the type's own JSON unless it saw an unknown member.

## Fix

`Set` lays its JSON over the stored JSON (client/overlay.go). A field whose name is capitalized, as that of every field with no tag is, keeps its stored name, and a member that the type leaves out both before and after the change stays. A list's unchanged items are found by their values, and its other items take the stored items' names.
The write is refused if two stored members are read into one field, or if the collection has an index on Go's spelling, which would miss the record.

The bug stays open for a tag that is not capitalized, and differs in case from the stored name. To keep that name too was tried and undone: see [go-overlay-regressions](go-overlay-regressions.md).

## Tests

`TestAWriteKeepsTheStoredNamesAndTimes` and `TestAnIndexedFieldIsNotWrittenUnderAnotherName` in client/values_internal_test.go. `TestATagInAnotherCaseDoesNotHideAMemberFromItsOtherReaders` there is expected to fail.

## Cost

Each `Set` of a record that was read decodes it once more. A new record, and a member that the record lacked, still get Go's spelling, so give every shared field a tag.
A changed item of a list still loses the empty members that `omitempty` leaves out.

## The attempt to break it

This was done at d003c86d, before the fix was narrowed. The finder's script passes. A tester of recent fixes compared large maps, lists of free-form maps and a struct that gains tags with ac2fae30. Set is now quadratic in a map's size, an append with a dotted key can be refused, and a search can miss a set value if only another worker declares the index ([go-overlay-regressions](go-overlay-regressions.md)). The fix is still better than its bug.
