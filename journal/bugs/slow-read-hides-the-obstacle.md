# slow-read-hides-the-obstacle: a card was charged on each pass of an outage

**Fixed.** A model that was asked to break [the fixes of ids and stages](../one-check-of-an-id.md) found it.

## How it showed

A workflow charged, made a slow read that succeeded, and read a service that was down. It charged 13 times in 13 starts, where 0.3.0 charged twice.

## Cause

A stalled read had been made an obstacle, and the log kept the first obstacle that it heard of. The next attempt got an answer to the slow read, and charged.

## Fix

A stall is an obstacle only until its grant says something else: that the stall is over, or that another read or a bound has stopped it.
A later grant replaces nothing, since one that aborts at the obstacle may name an optional read that it has caught.

## Test

`TestAReadThatARunHasGotPastIsNotItsObstacle`.

## Cost

One number in a submission's row.

**The attempt to break it,** by a model that had not written it. Put the slow read, the failing read or both in a snapshot. Each workflow charged twice in over 30 starts, and committed after the outage.
