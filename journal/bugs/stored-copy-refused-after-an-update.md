# stored-copy-refused-after-an-update: a change that had been stored was refused as lost

## How it showed

A tester of recent fixes found it, in TypeScript. A nested function changed its copy of an order and set it. Its caller read the order again and set an update of it, which was always a `TypeError`.

## Cause

The SDK asked whether the copy was stored when the outermost function ended, and not whether it had been stored after its last change.

## Fix

The `set` makes the copy the record's own object, as [logged-copy-hides-a-lost-change](logged-copy-hides-a-lost-change.md) describes. So the caller has the change once it reads the record again.

## Tests

"a changed copy counts only if it is set as its own record" in sdk/typescript/test/records.test.ts.

## Cost

None beyond that fix's.

## The attempt to break it

The `set` at first wrote into the caller's object. A tester showed that a saved earlier version, and a member that the nested schema omits, then committed wrongly: see [set-of-a-copy-rewrites-the-callers-object](set-of-a-copy-rewrites-the-callers-object.md).
