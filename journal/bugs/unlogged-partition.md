# A table with an unlogged partition was accepted

## How it showed

`sluice tools check` passed such a table, and writes to it committed, though a crash would have emptied it.

## Cause

The table's description looked only at the parent.

## Fix

It looks at the partitions on every level, and the error names the one to alter. The fingerprint that each transaction compares does too, and also notices a first trigger on a partition.

## Tests

`TestPGEdgeUnloggedPartitionIsRefused`, and `TestEdgesOfTheLane` for a partition that becomes unlogged later.

## Cost

For a partitioned table, two walks of its partitions in the catalog for each transaction.

## The attempt to break it

This was read, and its test, which only lost its mark, was run. A foreign partition is no way round, since it rules out the unique index that a collection needs.
An unlogged partition that is attached while the lane runs was later run, and is refused until it is logged (`TestVariantsOfTablesAndKeys`).

## Who found it

A reviewer of delivery found it at 1ecd375.
