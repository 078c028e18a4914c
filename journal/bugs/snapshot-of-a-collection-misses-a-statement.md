# snapshot-of-a-collection-misses-a-statement: a statement overwrites the record that a snapshot's SQL has read

**Fixed.** Found by a model that tested the databases from outside.

A SQL read named `accounts/ann`, the record that it reads. In a snapshot it found 100, and a rival added 50. The caller's `UPDATE` set 110, and committed.
A statement may not name a collection's resources, so it had one of its own, and `tools check` warned of neither tool's resources. The same happens if either tool has `resources = []`, of which it does warn.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): for "any other write in a database, where that write or the snapshot's read is SQL", the commit makes the read again.
Only the protocol's I52 adds that two SQL tools must share a resource.

**Cause.** For a SQL read, `mayRestOn` in `gateway/run/unchanged.go` ends in `sharesAnUnreadResource`, which is false if no names overlap, although PostgreSQL has said that both use one table. 0.3.0 has it too.

**Fix.** Names of different families no longer tell two tools apart, if they are known to share a table or the read names records. See [the rule](../unchanged-since-the-snapshot.md).

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script of this name.

**Cost.** Such a write fails if the read has changed, though it may be about another row. Reading its own row first avoids that.

**The attempt to break it,** by a model that had not written it. An update and a function of another family failed after a read that names the record. A list named money/all, and a read named by e-mail, still let an update of money/ann lose a deposit, which I52 exempts.
