# large-search

## How it showed

A report searched 70,000 records, and one changed before its commit. All three replicas stopped for 30 s or more, and healthy workers lost their leases.

## Cause

A repair claims every record that its run has read, and each claim was looked for in a list of the earlier ones.

## Fix

A list of 16 claims or more has an index, which also serves a scope that is narrowed to a large footprint. The handling of a verdict had the same loop in two places, and now uses maps.
No decision changes, so this applies at every level.

## Tests

`TestTheRepairOfALargeSearchDoesNotStopTheCluster`, which now also requires the report to commit.

## Cost

A map for each attempt with many claims.

## The attempt to break it

The index was read against each place that changes a list of claims, and no way to leave it stale was found. Claims on deep names were run, and are [deep-names](deep-names.md).
The test was run, and is stricter than it was. It now runs only without the race detector, in `make test-stalls`, which `make test` includes; its workload and limits are unchanged.

## Who found it

A reviewer of the transactions found it at 1ecd375.
