# delete-fails-for-an-unrelated-get: a delete fails for a snapshot's get of a row that it cannot reach

**Fixed.** Found by a model that tested the core from outside.

## How it showed

A snapshot got a line, which a rival changed. The caller got and deleted another order, with `ON DELETE CASCADE`, or a job whose delete trigger only calls `pg_notify`. Both failed with "could overwrite what get_lines returns".

## Promise

N2.

## Cause

A cascade was judged by its table, and a trigger that notifies was taken to reach all tables.

## Fix

A trigger is judged by its body, and a foreign key [fixes its columns](../unchanged-since-the-snapshot.md#every-write-is-followed). But a `get` need not show to which parent its row belongs.
So once that row has changed, the database rehearses the run's writes up to the delete. If the row is still there, the delete commits.

## Cost

One rehearsal for each such delete and changed row, only where the delete used to fail.

## Tests

`TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script `delete_fails_for_an_unrelated_get.py`.

**The attempt to break it,** by a model that had not written it. Read the change, and ran only a get and a cascading delete after a snapshot of another table, which committed.
