# set-record-still-refused: a function that had set a record was told to set it

## How it showed

A tester of recent fixes found it, after the fix of [nested-function-gets-a-copy](nested-function-gets-a-copy.md). In TypeScript a nested function filled in its copy of an order, and its caller set the order with the new total. That was always a `TypeError`.

## Cause

A record counted as set only if none of its objects was left, and a spread or a set of the same object keeps some.

## Fix

The error and the guide no longer say that a set helps. The call is still refused, and the error names three ways that work: the collection's schema, the record's key, or a function that returns a new value and leaves its input as it is.

The first fix excused a change to the copy once the record had been set. That [hid lost changes](any-set-hides-a-lost-change.md), and was undone.

## Tests

"a set of the record does not hide a change to its copy" in sdk/typescript/test/records.test.ts.

## Cost

A function that fills in its copy must be rewritten, though its caller would have stored the result.

## The attempt to break it

The first script's three cases commit the right total. But any set now excuses the changed copy, so get, nested debit, set commits without the debit, where it was a TypeError (any-set-hides-a-lost-change).
