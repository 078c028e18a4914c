# Two tests of the driver did not run the rationing that is shipped

## How it showed

The tests of a statement that alters a table, and of 50 intents that are stale together, had turned the rationing of slow statements off, after it had answered `BUSY` on a crowded machine.

## Cause

The tests took every `BUSY` for a failure. It is a correct verdict when statements are slow, and a gateway then sends the intent again.

## Fix

Both run with the rationing on. They send an intent again only if it was rationed, and demand the same final verdicts as before. The bound of 75 round trips is unchanged.
If the first add is rationed and so follows the truncation, the expected row has both adds.

## Tests

`alteringStatement` in `TestLane`, and `TestIntentsThatAreStaleTogetherAreNotEachPipelinedFirst`.

## Cost

None.

## The attempt to break it

A second reader found both tests as strict as they were. Only a verdict that names the rationing is sent again, and each order of the resent intents has one expected row.
Without `dropFailingPlans` the second test failed, with 103 round trips. A driver that takes every kind for slow passes both, as it did when they ran without rationing, and fails `TestQuickKindsAreNotRationed`.

## Who found it

A developer found it, while fixing or attacking related code.
