# bulk-write-at-repeatable-read: the guard slowed another program's bulk write

**Fixed.**

## Who found it, and how it showed

A model that tried situations from other products' bug reports. An `UPDATE` of 12,000 rows at `REPEATABLE READ`, of a table that a workflow reads, took time that grew faster than its rows, with Sluice not even running.

## Cause

The guard's trigger for reads used a subtransaction for each row, to learn of promises that the writer's snapshot could not see.

## Fix

A table that is only read has no trigger. A promise's reads are [locks of a prepared transaction](../prepared-promises.md).

## Test

`field/bulk_write_at_repeatable_read.py`: 0.05 s and one transaction id on PostgreSQL 15 and 18, as without Sluice.

## What it cost

Another program that writes a row which an open promise read now waits for it.
