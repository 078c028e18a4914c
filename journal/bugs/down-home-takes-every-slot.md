# down-home-takes-every-slot: one home's outage stopped the other's workflows

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

Parents whose chosen children belonged to a dead home kept their workers' slots until their deadlines.

## Cause

That lookup alone waited for a home that was down.

## Fix

It ends the attempt with `OVERLOADED`. That alone would have charged and refunded on each pass, so the lookup is also the submission's obstacle. [The design](../one-check-of-an-id.md) has the options.

## Test

`TestAParentNeitherWaitsNorKeepsChargingWhileItsChildsHomeIsDown`.

## Cost

A workflow that is run directly is undone, where it might have waited out a short outage.

**The attempt to break it,** by a model that had not written it. Read the change and reran its script, which passes. No other route was tried.
