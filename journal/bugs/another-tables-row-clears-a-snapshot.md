# another-tables-row-clears-a-snapshot: a look at Ann's address lets her stale balance be written

**Open.** Found by a model that tested the databases from outside.

A snapshot read Ann's balance of 100 by SQL, and a rival added 50. The caller got `customers/ann`, which has only her address, and set the balance to 110 through a function. It committed.
The same happened with a plain `UPDATE accounts` whose condition mentions `customers`. Without that `get`, the write fails.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): no write can rest on a stale value, and the write fails if the read's result has changed. The snapshot was no list, and the caller read nothing of that row.

**Cause.** `gotARowOf` and `hasKeyOf` in `gateway/run/unchanged.go` let a `get` stand in for any resource that ends with the same key, if the statement may use its table in any way.
Neither asks whether the snapshot's read used that table. It turns off both `sharesAnUnreadResource` and the log's check in `unread`. 0.3.0 has it too.

**Proposed rule.** A `get` stands in for a snapshot's read only if that read is known to use the record's table and no other.

**Test.** `record/another_tables_row_clears_a_snapshot.py` is expected to fail.
