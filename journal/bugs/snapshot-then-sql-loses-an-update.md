# snapshot-then-sql-loses-an-update: a statement writes back a snapshot's stale value

**Fixed.** Found by a model that read the documents.

A snapshot read 100, another workflow added 50, and a statement stored 110.

**Cause.** Only a record's `put` and `delete` were checked against what a snapshot had covered.

**Fix.** A statement is an overwrite unless it plainly inserts or adds. Table names tie statements to records. Any other tool fails if another workflow has committed on its resources since. See [the rule](../all-that-a-run-is-told.md).

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead` and `TestAnOpaqueWriteCommitsOnASnapshotOnlyIfNobodyElseHasCommittedThere`.

**Cost.** A conditional `UPDATE` after a snapshot needs a read first. The rule for opaque tools needs level 5.

**The attempt to break it,** by a model that had not written it. Six neighbouring routes still lose the update: a read of another column or row, a view on either side, a function, and a seeming add. The guard also refuses sound writes after a fresh read, or to another row.
