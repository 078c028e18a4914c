# set-record-still-refused: a function that had set a record was told to set it

## How it showed

A tester of recent fixes found it, after the fix of [nested-function-gets-a-copy](nested-function-gets-a-copy.md). In TypeScript a nested function filled in its copy of an order, and its caller set the order with the new total. That was always a `TypeError`.

## Cause

A record counted as set only if none of its objects was left, and a spread or a set of the same object keeps some.

## Fix

A record counts as set if `set` or `delete` has been called for its key since the nested call.

## Tests

"a record that has been set may have had a copy that was changed" in sdk/typescript/test/records.test.ts.

## Cost

None.
