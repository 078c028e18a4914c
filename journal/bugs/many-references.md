# many-references

## How it showed

Twelve calls referenced 18,000 elements of one result of 200 kB, and all three replicas stopped for 15 s.

## Cause

The result was copied and scanned for each path. The gateway also looked for each path in a list of the earlier ones.

## Fix

A result is copied once. From level 3, one with 16 paths or more is indexed, so that each of its lists and objects is scanned once. The gateway keeps a set.

## Tests

`TestReferencesToManyPartsOfOneResultDoNotStopTheCluster` and `TestAnIndexedResultHasWhatAScanFinds`.

## Cost

A protocol level.

## The attempt to break it

The index was read against the scan, for every path that a placeholder can spell. They differed only beyond 64 segments, where the index found nothing, so an effect was parked after its commit.
What lies that deep is now indexed whole, in one pass (`TestAnIndexedResultHasWhatAScanFindsAtAnyDepth`).
The test was run. It now runs only without the race detector, in `make test-stalls`, which `make test` includes; its workload and limits are unchanged, and the statements that its function has gained are true.

## Who found it

A reviewer of submitted workflows found it at 1ecd375.
