# huge-snapshot-asks-again: a snapshot of over 3 MiB is taken anew after each pause

**Open.** Found by a model that was asked to break the fix of [snapshot-gets-another-snapshots-result](snapshot-gets-another-snapshots-result.md).

## How it showed

It is what remains of [large-snapshot-asks-for-ever](large-snapshot-asks-for-ever.md). With 3.5 MB of orders that do not compress, and keep changing, each yes brings a new total, until the workflow is parked. Nothing wrong commits.

## Cause

A workflow has 4 MiB for its steps, so that its assignment fits in a message.

## What was tried

The reads are kept in parts, which helps up to 3 MiB. Two other ways were rejected without being built.

- To record the result of such a snapshot, as 0.3.0 did, would again commit Bob's statement with Ada's balance. That is worse.
- To fail at the pause would fail the reports whose data is quiet, or whose question does not quote it.

No record of bounded size can do. A later closure may keep any one of the rows that were read, and Go and JavaScript cannot tell it from the earlier closure. So the record must hold every row.
A fix is possible with a store for reads outside the assignment, which a worker fetches in pages. That has not been tried.

## Cost

A person is asked in vain. Make such a report in one workflow, and submit its result to another that asks.

## Tests

None but the script, which is expected to fail.
The script is internal/lab/repro/scripts/clients/huge_snapshot_asks_again.py.
