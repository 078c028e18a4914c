# snapshot-guard-refuses-another-row: a look at one row bars a write to another

**Fixed.** Found by a model that was asked to break an earlier fix.

A snapshot looked at Bob, and its caller could not set Ann, or run `WITH ... INSERT`. 0.3.0 committed both.

**Cause.** [The guard](snapshot-then-sql-loses-an-update.md) went by the whole table, and by a statement's first word.

**Fix.** Such a write commits unless the snapshot's read has changed, and an insert may follow a `WITH` that changes nothing. See [the rule](../unchanged-since-the-snapshot.md).

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead` and `TestOnlyAdds`.

**Cost.** If Bob has changed, the workflow must still read Ann first.
