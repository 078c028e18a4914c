# set-record-is-no-longer-watched: in TypeScript an old value could be assigned unseen to a record that had been set

## How it showed

A tester found it, as a gap in the fix of [equal-assignment-is-unseen](equal-assignment-is-unseen.md). A function read a product, called a tool on another key, set the product, had the tool take 6, and assigned the old stock of 10. It committed a stock of 4.

## Cause

A `set` gives the record a new slot. Its members were accessors already, and went on reporting to the old slot.

## Fix

To watch a member again replaces its report.

## Tests

"a record is still watched after it has been set" in sdk/typescript/test/record_tools.test.ts.

## Cost

None.

## The attempt to break it

A tester attacked the fix. The finder's script passes, and a tester found that sets, deletions and new reads between calls still commit. If one object is set under a second key, only that record is watched now, and the old value can be assigned unseen to the first (one-object-in-two-records-is-watched-once). Before the fix only the first was watched, and at ac2fae30 neither. The fix is still better than its bug.
