# insert-trigger-overwrites-a-snapshots-read: an insert's trigger can overwrite a value that its workflow knows only from a snapshot

**Open.** Found by a model that tried to break the fixes from outside.

## How it showed

A snapshot reads 100, and a rival adds 50. The caller inserts a row of history whose trigger stores 110. That commits, and the 50 are lost.

## Cause

`pgdriver/cells.go` does not follow an insert's triggers. By reading, the fix of [snapshots-list-loses-an-update](snapshots-list-loses-an-update.md) opened this for an insert in a function. A plain `INSERT` had it before.

## What was tried

Nothing yet.

## Tests

The script `insert_trigger_overwrites_a_snapshots_read.py`.
