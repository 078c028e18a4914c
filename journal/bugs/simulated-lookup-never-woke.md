# In the simulator, a lookup that the router had cancelled waited for ever

## How it showed

A developer's run of fresh seeds found it. Seed 3640520879735 did not settle: one workflow's Begin never had an answer. The runtime itself was not at fault.

## Cause

The router cancels a lookup once its home is found to be down. The real leader client then returns at once. The simulator's stand-in waited until its task was woken, and only the simulator's own cancellations did that.

## Fix

The stand-in's periodic look for a leader also wakes each task whose request has been cancelled (`lab/sim/leaderclient.go`). No check, limit or fault has changed.

## Tests

The seed is in `foundBugs`.

## Cost

None.

## The attempt to break it

A tester read the change, which wakes only requests that have been cancelled and alters no check. Its seed passes, and so do the three seeds of approval-starves.
