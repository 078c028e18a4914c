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
