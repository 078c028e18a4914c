# stage-drops-the-alarm: a refusal was told to nobody

**Fixed.** A model that read the documents found it.

## How it showed

A refused booking was given up for a stage that never looked. The charge stood, and nothing was parked.

## Cause

To have a stage counted as having read the refusal.

## Fix

A commit says whether its run was shown a failed or dropped call. Without that the stage is parked, until an operator retries it. Go's `Woke` has public fields, so there taking it counts as reading. [The design](../one-check-of-an-id.md) has the options.

## Test

The script `stage_must_read_of_a_refusal`, and `test_only_a_look_at_a_failed_call_counts_as_reading_of_it`.

## Cost

An SDK of 0.3.0 never says so, and its stages are parked after a refusal.

**The attempt to break it,** by a model that had not written it. 36 kinds of stage, with branches, pauses, approvals and deciders, were parked or committed rightly. But see failing-stage-drops-the-alarm, old-worker-refunds-twice and woke-is-no-longer-json.
