# woke-is-no-longer-json: a Python stage could not pass on what woke it

**Fixed.** A model that was asked to break [the fixes of ids and stages](../one-check-of-an-id.md) found it.

## How it showed

A stage that gave `dataclasses.asdict(tx.woke)` to a step raised, where it committed in 0.3.0.

## Cause

To note a look at a refusal, `Woke` had been given a callback as a field, and `effects` had become a private one.

## Fix

`Woke` has the fields of 0.3.0 again, and its list of effects carries the callback. `asdict` counts as reading.

## Test

`test_woke_is_plain_data_and_to_copy_it_counts_as_reading`.

## Cost

None.

**The attempt to break it,** by a model that had not written it. asdict, deepcopy and passing tx.woke to a tool work. Pickling does not: woke-cannot-be-pickled.
