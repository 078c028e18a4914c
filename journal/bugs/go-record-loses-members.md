# go-record-loses-members: Go's `Set` dropped or overwrote data

## How it showed

A type with an `UnmarshalJSON` lost all the members of a newer worker. In `struct{ Customer; ID string }` the customer's own `ID` was lost. A stored null was written back as 0. A tester of the clients found the first two, and suspected the third.

## Cause

The test for unknown members relied on `DisallowUnknownFields`, which does not reach into a type that unmarshals itself. The test for hidden fields looked only at two or more embedded structs. And encoding/json reads null as the zero value.

## Fix

`Set` always compares the stored JSON with what its type makes of it. Any value is refused if it has a field that is set and that another field hides. A write is refused if it would replace a null with the zero value that the null was read as.

## Tests

client/values_internal_test.go.

## Cost

Each `Set` of a record that was read decodes it again. A member that other workers may leave null needs a pointer.

## The attempt to break it

The finder's script passes. Eleven more records were tried, with omitempty, nulls in maps, pointers and raw messages, names that differ only in case, a hidden field that is not set, and types that unmarshal themselves. None lost data that Go reads, but see [go-set-renames-a-member](go-set-renames-a-member.md). One correct write is refused: a type that unmarshals itself cannot change a nested object in which another worker has stored the empty value of an omitempty field.
