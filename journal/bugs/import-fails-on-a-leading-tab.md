# import-fails-on-a-leading-tab: the importer rejected a document whose text began with a tab

## How it showed

A tester of the clients found it, with random valid documents. `sluice tools import` rejected 23 of 633, each of which had an unquoted `no` and a block of text that began with a tab.

## Cause

Such a document was written out again, and the library dropped the block's indentation.

## Fix

[It is no longer written out again](import-rewrites-a-document.md).

## Tests

The case "a tab" of `TestQuotingAWordChangesNothingElse` in internal/catalog/importer.

## Cost

None.
