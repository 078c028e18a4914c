# The status showed nothing owed to a function whose calls might yet be undone

## How it showed

A tester of the operator's tools found it, with real processes. A workflow called version 1 of a charge, and paused. `sluice status` showed nothing owed to that version, so the operator stopped it, as the guide said. The workflow then committed with a charge by version 2, and the first one's refund waited for a worker for ever.

## Cause

The status counted only the outbox, and the guide relied on it.

## Fix

The status has a column `MAY BE OWED`, with the reversible calls of open attempts and the held calls of those that have asked to commit. The guide says to wait for both columns. A refund that is owed to a stopped version goes out once that is started again.

## Tests

`TestTheStatusCountsTheCallsThatMayYetBeOwed`.

## Cost

`sluice status` has the leader look at every open attempt once. The console and the metrics do not ask for that.

## The attempt to break it

The script was ported to keep the old function while either column is above 0. The first charge was refunded, with and without a home, and half upgraded under a new leader. Under a leader of 1ecd375 the new column wrongly shows 0, and the refund is stranded. See old-leader-says-nothing-may-be-owed.
