# frozen-record-takes-an-assignment: a frozen TypeScript record accepted an assignment, and committed it

## How it showed

A tester found it. A function froze a record after a tool's call, and an assignment that used to be a `TypeError` then committed. The fix of [equal-assignment-is-unseen](equal-assignment-is-unseen.md) had caused it.

## Cause

The members of a watched record are accessors, and freezing does not stop a setter.

## Fix

The setter throws a `TypeError` if its object is frozen.

## Tests

"a watched record that is frozen takes no assignment" in sdk/typescript/test/record_tools.test.ts.

## Cost

A record that is only sealed after a tool's call can refuse an assignment too, since an object with only accessors then counts as frozen. The error says to set a changed copy.

## The attempt to break it

A tester found that a record which was sealed before the call, one that is not extensible, a nested object of a frozen record and a record whose copy was frozen all take an assignment and commit it. A record that is sealed after the call refuses one that committed at ac2fae30, which is the listed cost. The fix is still better than its bug, since that error is loud and says what to do.
