# charged-on-each-pass-when-the-deadline-comes-first: an outage charged a card eight times

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

A workflow with a time-out of 5 s charged, and read a service that was down. It charged and refunded at each start.

## Cause

Only an abort named the failed read, and the deadline came first.

## Fix

The word of a stall names the read too, as does an excuse after the event. [The design](../one-check-of-an-id.md) has the options.

## Test

`TestAnOutageThatOutlastsEachAttemptLosesNoneAndChargesTwice`.

## Cost

A read that is only slow may be made once more before a later attempt's first reversible call.

**The attempt to break it,** by a model that had not written it. Put a slow read that succeeds before the one that is down. The card was charged at each of 13 starts, where the last release charges twice: slow-read-hides-the-obstacle.
