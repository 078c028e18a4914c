# stage-drops-a-call-that-no-function-saw: a committed booking was given up for a faulty validator

**Fixed.** A model that was asked to break [the fixes of ids and stages](../one-check-of-an-id.md) found it.

## How it showed

A deploy had too strict a validator. The function never ran, yet its booking was given up and its stage was told that it had failed.

## Cause

A refusal by the worker's SDK counted as the service's own.

## Fix

Such a refusal counts as not sent. So the effect is parked, and a retry makes it.

## Test

`TestARefusalByTheSDKSaysNothingOfEarlierRuns`.

## Cost

The stage waits for an operator.
