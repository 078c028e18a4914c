# import-quotes-a-nested-boolean: yes and no under a boolean's oneOf were drafted as text

## How it showed

A tester of recent fixes found it. `{type: boolean, oneOf: [{const: yes}, {const: no}]}` was drafted with two strings, which no value passes.

## Cause

It was a regression from the fix of [import-loses-some-yaml](import-loses-some-yaml.md), which no longer told a boolean's subschemas what their type is.

## Fix

The subschemas and merges of a boolean's schema are read as booleans' too.

## Tests

`TestAWordIsABooleanOnlyAmongASchemasValues` in internal/catalog/importer.

## Cost

None.

## The attempt to break it

A tester attacked the fix. The finder's document now drafts booleans. A tester compared the finder's other documents and eight more with ac2fae30, and the words of a string's schema stay text, under additionalProperties and beside a boolean too. A yes in a boolean's map of named examples is drafted as text, where ac2fae30 made it true, but an example validates nothing. The fix is better than its bug.
