# write-ahead-races-with-a-change: a change during a pending call was a false `TypeError`

## How it showed

A tester of recent fixes found it, in TypeScript. A function added a line to a cart, started a tool call, and added another line before it awaited the call. It failed with an error about the cart's schema.
A `set` that followed two pending calls was also sent ahead of the second, so a stock of 99 committed where 100 was right.

## Cause

The fix of [add-lost-inside-a-function](add-lost-inside-a-function.md) prepares writes while the function still runs, and a schema may be asynchronous. The unit looked at the live object again after it had waited for the schema, or for an earlier call's writes.

## Fix

The unit copies the records at the moment of the call, and checks and sends those copies. A later change is a later write. Python prepares its writes before the call returns, and had no such bug.

## Tests

"a record may change while a call is pending" and "a set does not overtake a call that is pending" in sdk/typescript/test/record_tools.test.ts.

## Cost

Each write copies its record once more. An instance of a class other than `Date` is not copied, so a change inside one just after the call can still be a `TypeError`. Await the call first.

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. The tester ran 840 random TypeScript functions that mix reads, changes, sets and pending calls, with an add and with a statement, and checked each against its sequential meaning. None committed a wrong value, where dda6b0bf did so in 126 of 500. The fix is better than its bug. One needless abort is left, which [write-ahead-fails-a-batch](write-ahead-fails-a-batch.md) describes.
