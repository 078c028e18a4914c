# charged-on-each-pass-of-an-outage-in-a-snapshot: an outage charged a card 13 times

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

The read that met the outage was inside `tx.snapshot`, and the workflow charged and refunded at each start.

## Cause

The caller's attempt had no failed read.

## Fix

A snapshot gives its failed read to its caller. [The design](../one-check-of-an-id.md) has the options.

## Test

`TestAnOutageThatOutlastsEachAttemptLosesNoneAndChargesTwice`.

## Cost

None.

**The attempt to break it,** by a model that had not written it. Caught the failure of an optional snapshot during another service's outage. The workflow then waited for the optional service: caught-snapshot-becomes-the-obstacle.
