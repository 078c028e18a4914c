# second-read-lets-an-old-value-undo-an-add: after a second read, a set could undo a tool's change

**Closed** by rule 4 of [the contract](../python-sdk.md): a write is compared with its function's first reading too.

## How it showed

A tester of recent fixes found it, in Python and TypeScript. A function read a product with a stock of 10, called a tool that took 6, and looked at the record again. It then set a copy of the first object with a new buyer, and a stock of 10 committed.

## Cause

A second read brings the unit up to date, so a later `set` needs no guard. The old object is watched only for changes in place, and no SDK can see from which object a new one was made.

## Fix

The unit notes each member that the tool has changed, with its old value. A `set` that puts such a value back is refused, and the error says how to do that on purpose.

**A part is still open.** A value that is computed from the old one, as `old.stock - 1` is, looks like any other new value. So does a value from the caller's old object after a nested function has set a copy and the caller has read the record again.
To refuse every `set` after a second read would catch those. That was rejected, since reading again and then setting is the only way to change a number or a frozen value, and is what the guide tells a user to do.

## Tests

"a second read does not let the old value undo the call" in sdk/typescript/test/record_tools.test.ts, and its twin in sdk/python/tests/record_tools.py. `TestValueComputedFromAnOldObject` in internal/lab/repro shows the open part, and is expected to fail. So is `TestOldObjectAssignedToTheFreshOne`, for `Object.assign(fresh, old)`.

## Cost

A function that means to restore a field by `set` must assign it in place, or delete the record first.
A delete after the tool's change also needs a second read, as the tester noted. That stays, since the function may have decided on the delete because of the old value.

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. A set of the old value was refused after a search, after two calls, after the function's own write and after a read beside the call. The fix is better than its bug. `Object.assign(fresh, old)` still undoes the tool's change, since it is a change in place. A function that takes 2 and then sets the fresh stock plus 2 is refused, and so is one that sets a constant stock which equals the old one. The last of these committed rightly at dda6b0bf.
