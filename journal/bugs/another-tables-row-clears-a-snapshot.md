# another-tables-row-clears-a-snapshot: a look at Ann's address lets her stale balance be written

**Fixed.** Found by a model that tested the databases from outside.

A snapshot read Ann's balance of 100 by SQL, and a rival added 50. The caller got `customers/ann`, which has only her address, and set the balance to 110 through a function. It committed.
The same happened with a plain `UPDATE accounts` whose condition mentions `customers`. Without that `get`, the write fails.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): no write can rest on a stale value, and the write fails if the read's result has changed. The snapshot was no list, and the caller read nothing of that row.

**Cause.** `gotARowOf` and `hasKeyOf` in `gateway/run/unchanged.go` let a `get` stand in for any resource that ends with the same key, if the statement may use its table in any way.
Neither asks whether the snapshot's read used that table. It turns off both `sharesAnUnreadResource` and the log's check in `unread`. 0.3.0 has it too.

**Fix.** A `get` stands in for a list only if that has used its table, and for a read of one row only if the read and the write can share no other table. See [the rule](../unchanged-since-the-snapshot.md).

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script of this name.

**Cost.** None measured.

**The attempt to break it,** by a model that had not written it. A get of the customer after a joined list, and after a joined read of one row, did not let the stale balance be written.
