# one-object-in-two-records-is-watched-once: an old value was assigned unseen to an object that two records shared

## How it showed

A tester of recent fixes found it, in TypeScript. A function set the object of one record under a second key, called a tool that took 6 from the first, and assigned 10 to the stock. A stock of 4 committed, with no error.

## Cause

A watched member had one report, and the last record that held its object replaced the others. It was a gap in the fix of [equal-assignment-is-unseen](equal-assignment-is-unseen.md).

## Fix

A member has a report for each record.

## Tests

"an object that is in two records is watched for both" in sdk/typescript/test/record_tools.test.ts.

## Cost

None.

## The attempt to break it

A tester attacked the fix. The finder's script passes. A tester compared nine more programs that share, move or replace an object with ac2fae30. The old value is refused whichever record the tool has changed, and no rightful program was newly refused. The fix is better than its bug.
