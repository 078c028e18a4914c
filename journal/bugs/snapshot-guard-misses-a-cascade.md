# snapshot-guard-misses-a-cascade: a delete that rests on a snapshot takes a committed line with it

**Fixed.** Found by a model that tested the databases from outside.

A tool with `isolation = "snapshot"` counted no lines in an order. Another workflow added a line, and mailed a receipt. The first deleted the "empty" order, and `ON DELETE CASCADE` removed the line.
All three tools name the same resource. A record's `delete` does the same, even after `tx.snapshot`. By reading, so would a trigger.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): the write fails if the read's result has changed, and bufferable SQL fails "if another workflow may have committed on its resources since the snapshot".

**Cause.** `askReach` in `gateway/run/unchanged.go` takes a write's tables to be those that parsing locks, or a record's own table. So `mayShareTables` is false, and the read is not made again.
And `unread` in `overwrite.go` skips the log's check for such a tool, because it "is judged by its value". So neither check is made. 0.3.0 has it too.

**Fix.** PostgreSQL says which tables a write may overwrite, through its cascades. A rule, or a trigger that does more than stamp or log, may overwrite any. See [the rule](../unchanged-since-the-snapshot.md).

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script of this name.

**Cost.** A question to the catalog for each such tool, each second.

**The attempt to break it,** by a model that had not written it. Deletes through a cascade, a cascade within one table and a trigger failed rightly. After a get of the parent, three of four lost the child: get-clears-a-deletes-cascade.
