# import-loses-some-yaml: the importer failed on three rare kinds of YAML

## How it showed

A tester of recent fixes found it. `title: On` in a boolean's schema was drafted as `true`, and the draft did not load. A mapping with two merge keys, or with an alias of a number as a key, was rejected.

## Cause

It was a regression from [the fix of import-rewrites-a-document](import-rewrites-a-document.md), which expected a boolean in every member of such a schema, and left those keys to a stricter decoder.

## Fix

A boolean is expected only under `default`, `enum`, `const` and the examples. Repeated merges are joined, and an alias as a key is resolved.

## Tests

`TestAWordIsABooleanOnlyAmongASchemasValues` in internal/catalog/importer.

## Cost

None.

## The attempt to break it

A tester reran the finder's documents and 27 more against ac2fae30. All three forms import again. A yes or no in a subschema of a boolean had become a string, which 201a292e has fixed. With that, the fix is better than its bug.
