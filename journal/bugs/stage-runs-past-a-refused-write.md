# stage-runs-past-a-refused-write: a stage confirmed a write that was refused

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

A store refused a `put`, which was parked. The stage after `EFFECTS` had already committed "your order is saved".

## Cause

Only held calls had slots in a stage.

## Fix

Each record that the commit owes a write has one too, also while that waits for its load. It is shown only if it is not done, so the places in `effects` stay as they were. [The design](../one-check-of-an-id.md) has the options.

## Test

The script `stage_waits_for_its_parents_writes`.

## Cost

A stage starts only after its parent's writes.

**The attempt to break it,** by a model that had not written it. Ran blind and loaded writes that were accepted, retried or given up, with and without a home, and restarted all replicas. Every stage was told the truth.
