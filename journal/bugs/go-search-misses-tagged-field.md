# go-search-misses-tagged-field: a search in Go missed the value that had been set

## How it showed

A tester of the clients and connectors found it. With `json:"shipped,omitempty"`, a search for `false` found no open order. With `json:"account,string"`, a search for 7 found nothing.
Nor did a search by `Customer` for a field that JSON calls `customer`. None of them gave an error.

## Cause

`Set` stores what the field's tag makes of a value, and `Find` sent the value without the tag.

## Fix

`Find` looks the field up in the collection's struct, and puts the value through its tag. It searches for what `string` makes of the value. It refuses a value that would be left out, and a name that the struct lacks.
To store such a field in spite of its tag would still miss the records that are there already. Python and TypeScript store every field that has a value.

## Tests

`TestASearchFollowsItsFieldsTag`, in client.

## Cost

A struct must have each field that it is searched by. A type with its own `MarshalJSON` is not checked.

## The attempt to break it

Of 18 searches by embedded, pointer, enum, omitzero and ",string" fields, 16 found their record and one was rightly refused. Only a string field tagged ",string" is not found by its stored, doubly quoted spelling.
