# snapshot-guard-has-gaps: a write gets a snapshot's stale value past the guard

**Fixed.** Found by a model that was asked to break an earlier fix.

A snapshot read 100, a rival added 50, and the caller committed 110. It had read another column or another row, or used a view, a function, or an `UPDATE` that looked like an add.

**Cause.** [The guard](snapshot-then-sql-loses-an-update.md) went by the names in a statement's text, and any related read cleared a whole table.

**Fix.** The commit makes the snapshot's read again, and PostgreSQL says which tables are used. An add must be to the target's own column. See [the rule](../unchanged-since-the-snapshot.md), which lists what is still inferred.

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, `TestTheLaneChecksASnapshotsReadOnWhichAWriteRests` and `TestOnlyAdds`.

**Cost.** A statement that calls a function of the user's fails if a record that only its snapshot has read has changed, unless it has `touches_records = false`.

**The attempt to break it,** by a model that had not written it. Broken five ways: a row that the rival deleted, a cascade, a get of another table's row, a read that names its collection, and a function inside an INSERT. A plain UPDATE, a put and a bare function call were refused after a rival's write.
