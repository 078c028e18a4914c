# snapshot-of-rewritten-table: a snapshot finds a rewritten table empty

**Fixed.** Found by a model that checked the code's assumptions against PostgreSQL's manual.

One snapshot summed 600, and then 0, while another program truncated and refilled the table.

**Cause.** PostgreSQL finds tables in its present catalog, and an older snapshot sees none of a rewritten table's rows.

**Fix.** After each read, the view compares each relation that it has locked in both catalogs: its file, its name and its partitions. If one differs, the moment is missed, and the snapshot is validated or takes another. A refused read has lost its locks, so all relations are compared.

**Test.** `TestNoSnapshotReadsATableThatWasRewrittenAfterItsMoment`, with six kinds of migration.

**Cost.** One more round trip for each read of a snapshot, which looks at `pg_locks`.

**The attempt to break it,** by a model that had not written it. ALTER COLUMN TYPE is now handled. A snapshot still sums 0 after a column is replaced by a copy, or an inheriting table is merged into its parent.
