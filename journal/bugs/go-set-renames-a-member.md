# go-set-renames-a-member: Go's `Set` changed the case of a member's name

## How it showed

A tester of the clients found it. Python stored `"shipped": true`. A Go struct with `Shipped bool` and no tag changed another field, and stored `"Shipped": true`. Python then read its default, and a search missed the record.
A developer found two relatives. A stored `false` was dropped under `omitempty`, though another type's default may be true. And an object whose name differed in case lost the members that Go does not know.

## Cause

encoding/json ignores case when it reads, and `Set` stored the type's own JSON unless it saw an unknown member.

## Fix

`Set` lays its JSON over the stored JSON (client/overlay.go). A member keeps its stored name, and one that the type leaves out both before and after the change stays. A list's unchanged items are found by their values, and its other items take the stored items' names.
The write is refused if two stored members are read into one field, or if the collection has an index on Go's spelling, which would miss the record.

## Tests

`TestAWriteKeepsTheStoredNamesAndTimes` and `TestAnIndexedFieldIsNotWrittenUnderAnotherName` in client/values_internal_test.go.

## Cost

Each `Set` of a record that was read decodes it once more. To change the case of a name, delete the record and set it. A new record, and a member that the record lacked, still get Go's spelling, so give every shared field a tag.
A changed item of a list still loses the empty members that `omitempty` leaves out.
