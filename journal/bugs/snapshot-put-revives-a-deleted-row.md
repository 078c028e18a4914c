# snapshot-put-revives-a-deleted-row: a stale balance is put back after its account was paid out and deleted

**Fixed.** Found by a model that tested the databases from outside.

A snapshot's SQL read found 100. Another workflow paid that out and deleted the row. The caller put 110 and committed, so 100 and a deposit of 10 became 210. Had the row only been changed, the put would have failed.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): no write can rest on a stale value, and "the write fails if its result has changed". It is a lost update too. The protocol's I52 states the exemption that causes it.

**Cause.** `stateOf` in `gateway/run/unchanged.go` returns `beforeInserts` if the written record does not exist now. It does not ask whether it existed in the snapshot. 0.3.0 has it too.

**Fix.** A put counts as an insert only if its key was neither among the read's arguments nor in its result. See [the rule](../unchanged-since-the-snapshot.md).

**Test.** `TestAPutDoesNotReviveARowThatItsSnapshotHasSeen`, and the script of this name.

**Cost.** Four bytes for each distinct value in a snapshot's SQL read, up to 4,096. After a larger read that has changed, a plain put of a new key needs a `get` first.

**The attempt to break it,** by a model that had not written it. A put or an upsert after a keyed read, and a put after a joined list, failed once the row was deleted. After a lookup by e-mail that did not show the key, the put still revived the row, as the manual now allows.

**What that left is fixed too.** A read that shows no key may now have seen any row: see [the rule by cells](../unchanged-since-the-snapshot.md#one-rule-by-cells).
