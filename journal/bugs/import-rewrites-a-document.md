# import-rewrites-a-document: an unquoted `no` changes other values of an imported document

## How it showed

A tester of recent fixes found it. In a YAML document that has an unquoted `y`, `n`, `yes`, `no`, `on` or `off`, an empty `default` in braces was drafted as an empty string, and a folded text gained a blank line.
Under `type: [boolean, "null"]`, `enum: [yes, no]` became strings, which no value fits.

## Cause

The fix of [import-drops-a-parameter-named-n](import-drops-a-parameter-named-n.md) writes such a document out again, and the library does not keep those two values. That fix also knows a boolean's schema only by `type: boolean`.

## What was done

It is open. Another indentation does not cure it. To convert the parsed nodes straight to JSON would remove the second writing, and has not been tried.
Quote those words where they are text, write `true` and `false` where they are booleans, or import the document as JSON.

## Tests

`TestQuotingAWordChangesNothingElse` and `TestYesIsABooleanWhereTheTypeIsAList` in internal/catalog/importer are expected to fail.

## Cost

None, since nothing was changed.
