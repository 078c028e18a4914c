# A workflow that read back 16 of its own writes could never commit

## How it showed

Alone on an idle database, a workflow put and got 16 rows whose 1.5 is stored as 1.50. Every attempt ended as if another program kept writing them.

## Cause

A verdict shows only its first stale step. So each such row cost a repair, and an attempt ends after 16 stale verdicts.

## Fix

After two verdicts that only corrected a read of the run's own writes, the gateway rehearses each such read before it answers. The number of repairs no longer grows with the number of rows, and the limit stays as it is.

## Tests

`TestPGEdgeWorkflowReadsBackManyOfItsOwnWrites`, which now also has 50 rows.

## Cost

A rehearsal for each of those reads, in place of a repair.

## The attempt to break it

This was read, and its test was run. It has a case of 50 rows now, and is otherwise unchanged. Nothing was found.
Later, read-backs were run with a fresh id in the value and in a statement's arguments. A `get` commits, but [a check, an add and a decline did not](read-back-after-a-fresh-value.md).

## Who found it

A reviewer of delivery found it at 1ecd375.
