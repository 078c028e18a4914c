# retry-does-not-end-a-long-pause: an operator could not end an hour's pause

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

After `Retry-After: 3600`, `sluice submissions retry` succeeded and changed nothing.

## Cause

`RunNow` listed two kinds of pause.

## Fix

It ends every pause of a submission that has started. [The design](../one-check-of-an-id.md) has the options.

## Test

`TestARetryEndsThePauseThatAServiceAskedFor`.

## Cost

None.

**The attempt to break it,** by a model that had not written it. Read the change and reran its script, which passes. No other route was tried.
