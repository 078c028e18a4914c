# snapshot-with-all-asks-for-ever: a snapshot that uses `all` is taken anew after each pause

**Fixed.** Found by a model that was asked to break the fix of [snapshot-gets-another-snapshots-result](snapshot-gets-another-snapshots-result.md).

## How it showed

One function of a snapshot searched, and another asked for a quote and then got a record. While the data changed, each yes brought a new question. One was enough in 0.3.0.

## Cause

The search had cached the record, so no get was recorded. In the replay the quote came at once, and the get came first, as a read that was not recorded.

## Fix

In all three SDKs, a replay answers a get from any recorded get or search that has its record. Those are all of one moment.

## Cost

A replay may parse the recorded searches once more.

## Tests

The clause under this name in sdk/scenarios/contract_test.go, which all three SDKs play.
The script is internal/lab/repro/scripts/clients/snapshot_with_all_asks_for_ever.py.

**The attempt to break it,** by a model that had not written it. Snapshots with tx.all, a missing record, hosted reads, a refusal and tx.start asked once in Python, and one with tx.all did in TypeScript. Two functions that made the same read of a random quote swapped their answers in the replay, which asked once more.
