# snapshot-gets-another-snapshots-result: a later run gives a snapshot the result of another

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A workflow read each customer's balance in a snapshot of its own, in a loop over a Go map or a Python set. After a repair or a pause it committed Bob's statement with Ada's balance.

## Cause

A snapshot was a step with a fixed name and no input, so only its place identified it.

## Fix

The record holds the snapshot's reads, and no result. A later run calls the closure again, against those answers. At the first read that is not recorded, or at any error, it takes a new snapshot.
So a result always comes from the caller's own closure, over reads of one moment. The record has a new key, because an older Go worker would take the new record for a zero result.

## Rejected

- To key the result by the reads. Two closures may search one table, and keep different customers.
- To key it by the closure's code and variables. Go and JavaScript show neither.

## Cost

- The closure runs in every run, so it must not use the time or random values.
- A submitted workflow stores the reads, which are compressed. Over 1 MiB they are not stored, and the snapshot is taken anew after a pause. If its result then differs, a person may be asked again.
- Snapshots that change places are taken anew. So are those of a workflow that was paused under 0.3.0, whose later steps run once more unless they are pure.

## Tests

The clauses under this name in sdk/scenarios/contract_test.go, which all three SDKs play. Three of them failed in each SDK before the fix.

**The attempt to break it,** by a model that had not written it. Replayed a dozen kinds of Python snapshot across a pause, and none got a wrong result. One with tx.all, and one with over 1 MiB of reads, asked their person again after every answer, where the last release committed.
