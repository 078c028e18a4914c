# upsert-fails-for-another-rows-change: after a snapshot, an upsert or a function can fail because a rival has changed another row

**Open.** Found by a model that tried to break the fixes from outside.

## How it showed

A snapshot reads one customer, whom a rival changes. A write to another customer fails if it is an upsert or a function, or if the read had a join.

## Cause

Neither `sqltext/columns.go` nor `pgdriver/cells.go` finds a fixed key in those statements, and declared resources no longer count. The fix of [snapshots-list-loses-an-update](snapshots-list-loses-an-update.md) caused this.

## What was tried

Nothing yet.

## Tests

The script `upsert_fails_for_another_rows_change.py`.
