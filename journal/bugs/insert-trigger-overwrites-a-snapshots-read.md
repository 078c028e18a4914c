# insert-trigger-overwrites-a-snapshots-read: an insert's trigger can overwrite a value that its workflow knows only from a snapshot

**Fixed.** Found by a model that tried to break the fixes from outside.

## How it showed

A snapshot reads 100, and a rival adds 50. The caller inserts a row of history whose trigger stores 110. That commits, and the 50 are lost.

## Cause

`pgdriver/cells.go` did not follow an insert's triggers. By reading, the fix of [snapshots-list-loses-an-update](snapshots-list-loses-an-update.md) opened this for an insert in a function. A plain `INSERT` had it before.

## Fix

An insert or an add is harmless only in itself. What it fires is followed as for any write, also through `INSTEAD OF`. See [the rule](../unchanged-since-the-snapshot.md#every-write-is-followed).

## Cost

An insert whose trigger sets a column of a changed list fails, until the run reads that row.

## Tests

`TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script `insert_trigger_overwrites_a_snapshots_read.py`.

**The attempt to break it,** by a model that had not written it. Ran inserts with several kinds of trigger after a snapshot, on this build and on e5696c85. A BEFORE INSERT trigger that upserts still lost an update, and two sound inserts that had committed now failed (a reversible one with no rival, and one whose trigger adds and notes in one UPDATE).
