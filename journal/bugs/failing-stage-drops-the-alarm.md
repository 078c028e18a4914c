# failing-stage-drops-the-alarm: nobody heard of a refused booking

**Fixed.** A model that was asked to break [the fixes of ids and stages](../one-check-of-an-id.md) found it.

## How it showed

A refused booking was given up for a stage that never read of it. The stage raised `Fail` for a reason of its own, or raised and had an `on_failure`. Nothing was parked.

## Cause

Only a stage's commit was checked for an unread refusal.

## Fix

A release says whether a run has read of the refusal. If none has, the stage is parked where it would fail, whoever listens. Its seal could not say so, since an exception may end a stage without one.

## Test

The script `stage_must_read_before_it_fails`.

## Cost

Such a stage's handler, or a stage that joins it, waits for an operator.

**The attempt to break it,** by a model that had not written it. Stages with a handler failed unread by Fail, an exception, a refusal and an unknown tool, or reached a decider or an approval. All were parked, but a cancellation drops the alarm: cancel-drops-an-unread-refusal.
