# release-meets-an-apply: a release, or an operator's `done`, ended a prepared transaction that a booked workflow still needed

**Fixed** before any release. Found by a model that read the code.

1. A booking wrote in two databases, and its writes in one were released and no longer fitted. The operator made those and said `done`. That rolled back the other database's prepared writes, and the workflow committed without them. So did `done` after a change of configuration, and in a stopped lane.
2. An apply saw that its read locks were there. `release_after` or `sluice release` then ended them, and the late writes were made on reads that might no longer hold.

**Promise.** A workflow is all or nothing, and the final state is that of a serial order.

**Cause.** 1: one pass served both `done` and `give-up`. 2: a release and an apply each looked and then acted, with nothing between them.

**Fix.** 1: the release that follows `done` is refused while any writes are prepared, and names the transaction. To commit it unasked would double the writes of an operator who has made them all.
2: an apply claims its read locks by a row, and a release spares what is claimed. An advisory lock keeps the two apart (`pgdriver/early/release.go`).
A row that says "released" would not do without that lock: a paused release would then roll back the locks that were made again under the same name.

**Test.** `TestDoneRollsBackNoPreparedWrite`, and "a release spares the read locks" and "an apply does not rely on read locks" in `TestEarlyWrites`.

If the lane stopped again with that release in it, a second `done` still ended the promise unchecked. It now joins the lane again (`TestOnlyALaneEndsAPromiseWhoseWritesMayBePrepared`).

**Cost.** A batch whose applies have read locks commits one more small write, in the round trip that it made anyway. No release frees the read locks of a parked apply: resolve it.
