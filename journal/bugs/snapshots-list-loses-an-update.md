# snapshots-list-loses-an-update: a read of another column clears a row of a snapshot's list

**Fixed.** Found by the model that fixed [snapshot-guard-has-gaps](snapshot-guard-has-gaps.md).

A snapshot listed all wallets, and a rival added 50 to Bob's 100. The caller read Bob's currency with SQL, and stored 110.

**Cause.** Any read of a row stood in for the list. Without some such exemption, a worker that picks a job from a list would fail whenever another job changes.

**Fix.** The run's own reads must show each column that the list has used and the write sets. See [the rule](../unchanged-since-the-snapshot.md#one-rule-by-cells).

**Test.** `TestAReadOfAnotherColumnDoesNotClearARowOfASnapshotsList` and `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`.

**Cost.** A worker that deletes a job must read again each column that its list has shown or tested.

**A wrong guess.** This entry once said that the columns could be had only from a temporary view. PostgreSQL describes the origin of each column of a result, and the rest may be overestimated from the text.
