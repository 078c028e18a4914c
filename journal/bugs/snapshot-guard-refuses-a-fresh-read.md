# snapshot-guard-refuses-a-fresh-read: a write fails although its row was read again

**Fixed.** Found by a model that was asked to break an earlier fix.

After a SQL snapshot, a workflow read the row as the manual says. Its write failed if one of the two was SQL and the other a record's. 0.3.0 committed it.

**Cause.** [The guard](snapshot-then-sql-loses-an-update.md) accepted only a read of the write's own kind.

**Fix.** The snapshot's own call, or a `get` of the row, counts for either kind. See [the rule](../unchanged-since-the-snapshot.md).

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`.

**Cost.** None beyond that rule's.
