# set-after-a-copy-is-refused: the guard after a set of a copy missed two losses, and misled

## How it showed

A tester of recent fixes found it, in TypeScript. A nested function set its changed copy of a record. If the caller then called `has`, or if the nested function changed its copy only after the `set`, the caller could set a value made from its old object, and the change was lost.
A `set` of a value that was made from the copy itself was refused with the claim that a change would be lost, which was untrue.

## Cause

The fix of [set-of-a-copy-rewrites-the-callers-object](set-of-a-copy-rewrites-the-callers-object.md) counted `has` as a read, and looked for changes only at the moment of the `set`.

## Fix

`has` no longer counts, and the copy is compared again at the next `set`.

A value that is made from the copy is still refused. The error and the guide now say why, and that a `get` first makes the `set` acceptable. To accept every value that has the copy's changes was rejected:
if the nested function takes one from a stock of 10, and the caller takes one from its old object, both have 9, and a sale is lost.
A value from the old object after a `get` is part of the open [second-read-lets-an-old-value-undo-an-add](second-read-lets-an-old-value-undo-an-add.md).

## Tests

Two new cases in "a changed copy counts only if it is set as its own record", in sdk/typescript/test/records.test.ts.

## Cost

A function that sets a changed copy, and then a value made from it, needs a `get` in between. That makes no call.

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. A value from the old object was refused after `has`, after the copy had been sent ahead of a call, and in a second nested function, and a `get` made the `set` acceptable. The fix is better than its bug. But if a tool changes the record after the copy was set, `has` counted as a read again, and a value from the old object lost the copy's change, as it does at dda6b0bf.
