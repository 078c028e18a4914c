# own-unset-argument-dropped: a TypeScript function lost an argument that was named `$unset`

## How it showed

A function that takes an update in MongoDB's style was not given its member `$unset`. The author of the fix of [old-worker-refuses-undo](old-worker-refuses-undo.md) found it by reading.

## Cause

Since the fix of [unset-fields-become-set](unset-fields-become-set.md), a Python worker may add a member of that name to a call's arguments, and a TypeScript worker dropped any such member.

## Fix

The gateway now drops the member for it, and only if that has the shape of Python's list, whose entries are pairs of lists.

## Tests

"A function's own argument may be named $unset" in sdk/typescript/test/values.test.ts.

## Cost

None.

## The attempt to break it

A second tester read the fix and saw no way to break it, but ran nothing against it.
