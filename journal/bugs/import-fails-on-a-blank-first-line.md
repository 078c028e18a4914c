# import-fails-on-a-blank-first-line: the importer rejected a valid YAML document

## How it showed

A tester of recent fixes found it. `sluice tools import` rejected a document, with a false line number, if it had an unquoted `no` or the like, and a block of text in a list's item began with a blank line or with spaces.

## Cause

The fix of [import-drops-a-parameter-named-n](import-drops-a-parameter-named-n.md) writes such a document out again. With its default indentation of 4, the library misstates the indentation of such a block.

## Fix

The document is written with an indentation of 2. Nobody else has tried to break this fix. The other faults of that second writing are open, as [import-rewrites-a-document](import-rewrites-a-document.md).

## Tests

`TestABlockOfTextMayBeginWithABlankLineOrSpaces` in internal/catalog/importer.

## Cost

None.
