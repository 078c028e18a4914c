# snapshot-and-write-share-an-unseen-table: four lost updates after a snapshot

**Fixed.** Found by reading the rule that compared a snapshot's rows and columns with a write's. The first two were shown on real processes.

A snapshot read 100, a rival added 50, and the caller committed 110.

| how | cause |
| --- | --- |
| the snapshot read `c.balance`, where `balance(customers)` reads `accounts` | only a name before a bracket was taken for a function |
| the snapshot asked for `2027-02-01T09:00:00Z`, and the write for `2027-02-01 09:00:00+00` | two spellings were taken for two rows |
| the snapshot counted one key's row by its value, and a put revived that row | a count by one label was taken to show no row's value |
| a reversible insert's `EXECUTE` trigger stored the snapshot's value again | such a trigger was taken to hide no change |

**Fix.** [PostgreSQL reports the tables](../observed-tables.md), and no rule looks at rows or columns any longer.

**Test.** `TestTheServerSaysWhichTablesASnapshotHasRead`, `TestTheServerSaysWhichTablesAWriteAfterASnapshotOverwrites` and `TestAPutDoesNotReviveARowThatItsSnapshotHasSeen`.
