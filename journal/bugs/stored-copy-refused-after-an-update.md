# stored-copy-refused-after-an-update: a change that had been stored was refused as lost

## How it showed

A tester of recent fixes found it, in TypeScript. A nested function changed its copy of an order and set it. Its caller read the order again and set an update of it, which was always a `TypeError`.

## Cause

The SDK asked whether the copy was stored when the outermost function ended, and not whether it had been stored after its last change.

## Fix

The `set` writes the copy into the record's own object, as [logged-copy-hides-a-lost-change](logged-copy-hides-a-lost-change.md) describes. So the caller has the change too, whether or not it reads the record again.

## Tests

"a changed copy counts only if it is set as its own record, which keeps its object" in sdk/typescript/test/records.test.ts.

## Cost

None beyond that fix's.
