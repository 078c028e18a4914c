# approval-lost: a person is asked again for the same effects

**Fixed.** A model that used Sluice as a shipper would found it.

## How it showed

A worker was killed in the repair that followed a yes. The next attempt asked again, with the same preview.

## Cause

A yes belongs to its attempt, which ends with the lease of the worker that has adopted it.

## Fix

From level 5, an attempt that aborts with a yes leaves it to its id, as a late yes is left (P16). It counts once, for the same effects, and for no longer than `approval` from the yes. A no takes it back.

Only a submission's attempt leaves one, or an attempt whose error is retryable. A caller's own abort does not. Nor does an attempt whose deciding call or store may have acted, or one that a restore ends, since its yes may have been used.

## Test

The scripts `approval_outlives_a_lost_attempt` and `shipper/approval_lost.py`. The simulator's check of consent now also accepts a yes to the same effects that an ended attempt of the id had.

## Cost

The next attempt makes its reversible calls anew. If its effects quote their new ids, the person is rightly asked again.

**The attempt to break it,** by a model that had not written it. After a worker was killed in three approved repairs, the same effects committed, a changed amount was asked again, and an aborted one failed.
