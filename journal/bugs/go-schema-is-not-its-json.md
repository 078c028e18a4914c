# go-schema-is-not-its-json: a Go function's own input failed its schema

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

Every typed call of a function failed if its input had a UUID, a `json.Number`, a `big.Int`, a named `[]byte`, a field tagged `,string` or a nil map. With a tagged embedded struct, a caller that followed the schema was accepted, and the function ran with zeros.

## Cause

The schema came from `jsonschema.For`, which goes by Go's kinds. It ignores a type's own marshaling, the option `,string`, and the tag of an embedded struct.

## Fix

client/schema.go walks the type with the list of fields that the SDK already has for `encoding/json`. A type that is written and read as text is a string. One with a `MarshalJSON` keeps its kind's schema if the JSON of its zero fits that. Otherwise it may be anything, and the worker refuses what it cannot unmarshal.

A worker is refused if its schema differs from a live worker's. So a schema that was right keeps its text, and a nil map is sent as `{}`. To allow null would have changed the schema of every function that has a map.

## What is left

A call with a nil embedded pointer still fails the schema, which requires that struct's fields. To make them optional would change the schemas that work.

## Cost

A function with one of the mended types has a new schema, so its old workers must stop first, or its version must rise.

## Tests

`TestAFunctionTakesTheJSONOfItsOwnInput` in client, which failed before the fix. `TestASchemaThatWasRightIsAsRelease030DeclaredIt` compares the text with the library's.
The script is internal/lab/repro/scripts/clients/go_schema_is_not_its_json.py.

**The attempt to break it,** by a model that had not written it. An enum whose MarshalJSON refuses zero still failed its schema: [go-enum-fails-its-schema](go-enum-fails-its-schema.md). The rest was only read.
