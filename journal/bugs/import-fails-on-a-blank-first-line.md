# import-fails-on-a-blank-first-line: the importer rejected a valid YAML document

## How it showed

A tester of recent fixes found it. `sluice tools import` rejected a document, with a false line number, if it had an unquoted `no` or the like, and a block of text in a list's item began with a blank line or with spaces.

## Cause

The fix of [import-drops-a-parameter-named-n](import-drops-a-parameter-named-n.md) writes such a document out again. With its default indentation of 4, the library misstates the indentation of such a block.

## Fix

At first the document was written with an indentation of 2, but a tester found that [a leading tab](import-fails-on-a-leading-tab.md) still failed. Since the fix of [import-rewrites-a-document](import-rewrites-a-document.md) it is not written again at all.

## Tests

`TestABlockOfTextMayBeginWithABlankLineOrSpaces` in internal/catalog/importer.

## Cost

None.

## The attempt to break it

A tester attacked the fix. (04938dc2) the tester imported 633 random valid documents with blocks of text, in lists, nested lists and anchors, each with `no` quoted and unquoted. Blank and indented first lines now work. In 21 a folded text differed, and those that the tester read had the known extra blank line of import-rewrites-a-document. 23 whose block has a tab were rejected, which is import-fails-on-a-leading-tab.
