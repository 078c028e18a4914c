# import-rewrites-a-document: an unquoted `no` changes other values of an imported document

## How it showed

A tester of recent fixes found it. In a YAML document that has an unquoted `y`, `n`, `yes`, `no`, `on` or `off`, an empty `default` in braces was drafted as an empty string, and a folded text gained a blank line.
Under `type: [boolean, "null"]`, `enum: [yes, no]` became strings, which no value fits.

## Cause

The fix of [import-drops-a-parameter-named-n](import-drops-a-parameter-named-n.md) writes such a document out again, and the library does not keep those two values. That fix also knows a boolean's schema only by `type: boolean`.

## Fix

The parsed nodes go straight to JSON, so a document is not written out as YAML again. A schema is also a boolean's if its type is a list of that and null.

## Tests

`TestQuotingAWordChangesNothingElse` and `TestYesIsABooleanWhereTheTypeIsAList` in internal/catalog/importer. `TestYAMLGivesTheDraftThatItsJSONDoes` checks that dates, merges and repeated keys are read as before.

## Cost

None.

## The attempt to break it

A tester compared the drafts of 38 documents with those of ac2fae30. Merge precedence, keys such as 1.10 and large numbers are better now. Three rare forms of YAML have regressed, and fail loudly (import-loses-some-yaml). The fix is better than its bug.
