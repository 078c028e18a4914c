# large-snapshot-asks-for-ever: a snapshot of over 1 MiB is taken anew after each pause

**Fixed.** Found by a model that was asked to break the fix of [snapshot-gets-another-snapshots-result](snapshot-gets-another-snapshots-result.md).

## How it showed

A report summed 8,000 orders, and asked a person about the total. Orders kept coming, and each yes brought a new question. 0.3.0 recorded the total, and asked once.

## Cause

A snapshot's record now holds its reads, and those were over a step's limit.

## Fix

All three SDKs keep a snapshot's record of up to 3 MiB in parts. Each is a step, and [the snapshot's own step counts them](outdated-parts-fill-the-record.md). If one is missing, the snapshot is taken anew.
That moves the limit, and does not remove it: see [huge-snapshot-asks-again](huge-snapshot-asks-again.md).

## Cost

Such a snapshot takes up to three quarters of the 4 MiB that a workflow has for its steps.

## Tests

The clause under this name in sdk/scenarios/contract_test.go, which all three SDKs play.
The script is internal/lab/repro/scripts/clients/large_snapshot_asks_for_ever.py.

**The attempt to break it,** by a model that had not written it. A snapshot of 8,400 orders inside tx.all, with a new order during the pause, asked once in Python and TypeScript.
