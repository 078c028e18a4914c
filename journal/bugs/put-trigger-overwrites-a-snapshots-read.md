# put-trigger-overwrites-a-snapshots-read: a put's trigger overwrites a row that a snapshot has read

**Open.** Found by a model that tested the core from outside.

## How it showed

An order's trigger copied its total to the invoice. A snapshot read the invoice at 100, by a get or by SQL, and a rival committed 150. The caller got and put the order, and the invoice ended at 110.

## Promise

B14.

## Cause

In gateway/run/independent.go, `needsTables` and `cascadesInto` follow triggers only for a delete.

## Tests

The script is internal/lab/repro/scripts/record/put_trigger_overwrites_a_snapshots_read.py.
