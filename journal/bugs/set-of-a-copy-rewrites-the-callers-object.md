# set-of-a-copy-rewrites-the-callers-object: a history of an order stored its new price

## How it showed

A tester of recent fixes found it, in TypeScript. A caller saved an order in a history, and gave it to a nested function, which changed its copy and set that. The history committed the new price.
A nested schema that omitted a member also deleted it from the caller's object, and another record that had been put into the copy could no longer be changed.

## Cause

The fix of [stored-copy-refused-after-an-update](stored-copy-refused-after-an-update.md) wrote a copy that was set into the record's old object, which no other `set` does. It then guarded every object in the copy.

## Fix

The copy becomes the record's object, as any value that is set does, and the old object is left alone. A change to a part of the old object that no record holds is a `TypeError`.
If the copy had been changed, so is a set of another value before the record has been read again, since that value may come from the old object. Python makes no such copies.

## Tests

"a set of a copy leaves the caller's object, and the other records in the copy, as they are" in sdk/typescript/test/records.test.ts.
In "a changed copy counts only if it is set as its own record", a caller that goes on with its old object is now refused, and a change to a copy after its `set` is now written.

## Cost

After such a `set` the caller must read the record again before it changes or sets it, even if its new value has the change. The error says so.

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. After a nested function has set its changed copy, the caller's set of a wholly new value is now a TypeError, as documented, where dda6b0bf committed it. Two nested sets from one old object, which lost a change, are now refused. But a set that is built from the stored copy is refused too, and two losses are missed: see [set-after-a-copy-is-refused](set-after-a-copy-is-refused.md).
