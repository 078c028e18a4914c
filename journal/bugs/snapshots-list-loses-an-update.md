# snapshots-list-loses-an-update: a read of another column clears a row of a snapshot's list

**Open.** Found by the model that fixed [snapshot-guard-has-gaps](snapshot-guard-has-gaps.md).

A snapshot lists all wallets, and a rival adds 50 to Bob's 100. The caller reads Bob's currency with SQL, and stores 110.

**Cause.** `sharesAnUnreadResource` in `run/unchanged.go` lets any read of a row stand in for the list.

No fix was built. Without that exemption, a worker that picks a job from a list and reads its state again would fail whenever another job changes.
A fix must compare the columns that the two reads use. PostgreSQL shows those in `EXPLAIN VERBOSE`, and in a view's dependencies.

**Test.** `TestAReadOfAnotherColumnDoesNotClearARowOfASnapshotsList` is expected to fail.

**One more way.** The rule needs the columns that a statement assigns, and those that a read shows. PostgreSQL records both only for a stored view or function, so Sluice would have to make a temporary one, which a role or a standby may not allow. That was not built.
