# put-trigger-overwrites-a-snapshots-read: a put's trigger overwrites a row that a snapshot has read

**Fixed.** Found by a model that tested the core from outside.

## How it showed

An order's trigger copied its total to the invoice. A snapshot read the invoice at 100, by a get or by SQL, and a rival committed 150. The caller got and put the order, and the invoice ended at 110.

## Promise

B14.

## Cause

In gateway/run/independent.go, `needsTables` and `cascadesInto` followed triggers only for a delete. The rule by cells kept that: it asked the database nothing about a put after a `get`, and let a `get` of the put record stand for all that the put fires.

## Fix

Each write of a record is followed through its insert and update triggers. A record's name, or its `get`, stands only for that record. See [the rule](../unchanged-since-the-snapshot.md#every-write-is-followed).

## Cost

A put on a table whose trigger uses `EXECUTE` now needs the snapshot's reads unchanged, or repeated.

## Tests

`TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script `put_trigger_overwrites_a_snapshots_read.py`.

**The attempt to break it,** by a model that had not written it. Read the change, and ran a put of a new key after a grouped count. That now failed with a rival, though it had committed at e5696c85.
