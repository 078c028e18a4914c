# replay-after-dropped-tables: Sluice's advice takes stock twice

**Fixed.** Found by a model that moved an existing shop to Sluice.

One unit is shipped. Alembic's autogenerate then drops the `sluice_` tables, which no model describes. Sluice says that "the database has lost its writes", and the replay that it suggests takes the unit again.

**Cause.** The audit and the replay took a missing row of `sluice_progress` for proof that the commit's writes were missing.

**Fix.** That is proof only if the tables show an earlier commit. Otherwise the reason says that it cannot be told, and a replay needs `--first-missing` (`relay/blank.go`). The advice for a statement no longer says that it is lost. [The options](../what-a-database-has.md#dropped-tables).

**Test.** `TestNoReplayRepeatsAWriteWhoseRecordWasDropped` and `TestADumpWithoutOurTablesIsReplayedFromItsFirstMissingCommit`.
