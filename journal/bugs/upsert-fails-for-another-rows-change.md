# upsert-fails-for-another-rows-change: after a snapshot, an upsert or a function can fail because a rival has changed another row

**Fixed.** Found by a model that tried to break the fixes from outside.

## How it showed

A snapshot reads one customer, whom a rival changes. A write to another customer fails if it is an upsert or a function, or if the read had a join.

## Cause

Neither `sqltext/columns.go` nor `pgdriver/cells.go` found a fixed key in those statements, and declared resources no longer counted. The fix of [snapshots-list-loses-an-update](snapshots-list-loses-an-update.md) caused this.

## Fix

A tool's parameters are followed into functions, triggers and foreign keys. An upsert fixes the columns of its `ON CONFLICT`, and a join's condition is read for each table. See [the rule](../unchanged-since-the-snapshot.md#every-write-is-followed).

## Cost

None measured.

## Tests

`TestFixed`, `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script `upsert_fails_for_another_rows_change.py`.

**The attempt to break it,** by a model that had not written it. Gave a function a time that it casts to its row's date. The write was taken for another row's and lost an update, which e5696c85 had refused.

**Since then** writes after a snapshot [are judged by table](../observed-tables.md), so this is a named refusal again. The script demands that refusal, and a commit after the repeated read.
