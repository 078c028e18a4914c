# stage-submitted-again-forgets-its-signal: an accepted signal was never seen

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

A stage's id was submitted again after `outcome_memory`. A resent signal had just been `ACCEPTED`, yet the stage timed out.

## Cause

The id was new for a Submit after a day, and for a Signal after 30.

## Fix

It is `FORGOTTEN` for as long as its signal is known. [The design](../one-check-of-an-id.md) has the options.

## Test

The script `stage_id_is_kept_with_its_signal`. The end of `signal_outlasts_its_outcome` asserted the old rule, and now first waits out the 30 days.

## Cost

Such an id cannot be used again for 30 days.

**The attempt to break it,** by a model that had not written it. Read the change and reran its script, which passes. No other route was tried.
