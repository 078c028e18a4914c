# stage-drops-what-park-unroutable-should-park: a booking that nobody refused was dropped

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

`config apply --park-unroutable` gave up a committed booking whose run had a stage, and the stage was told `FAILED`.

## Cause

A relay reports what it cannot send as refused, and the log took that for the service's no. So it did for a request that could not be built, an expired hold, and an effect past `retry_for`.

## Fix

Only a result with `by_service` is given up. The rest are parked. [The design](../one-check-of-an-id.md) has the options.

## Test

The script `stage_leaves_an_unsent_effect_to_an_operator`.

## Cost

A purchase whose hold has expired now needs an operator, though its run has a stage.

**The attempt to break it,** by a model that had not written it. Had a worker's validator reject a committed call, so that its function never ran. It was still given up for its stage: stage-drops-a-call-that-no-function-saw.
