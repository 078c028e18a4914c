# get-clears-a-deletes-cascade: a `get` of a folder lets its delete take a committed child with it

**Fixed.** Found by a model that tested the fixes from outside.

A snapshot counted no children in a folder, and another workflow added one. The caller got the folder's record and deleted it. That committed, and `ON DELETE CASCADE` removed the child. Without the `get`, the delete fails.
The same happens if a trigger deletes the children, or if a function has counted those of another table.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): the write fails if the read's result has changed, and "a write also reaches the rows of its cascades and triggers". The caller had read none of the children.

**Cause.** After a `get`, `mayRestOn` in `gateway/run/independent.go` exempts the delete unless `cascadesInto` holds. That leaves out the record's own table, and takes a reach that is not `Known` for one with no other tables. 0.3.0 has it too.

**Fix.** A `get` clears a delete only if the database shows that no cascade leads to a table of the read's. A function in the read, or a trigger beside a read of another table, counts as one that does.

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script of this name.

**Cost.** Such a delete fails if the read has changed, unless the run repeats that read.

**The attempt to break it,** by a model that had not written it. Ran list, get and delete on five kinds of table, and two deletes of children in the same table. Found notify-trigger-fails-a-picked-job and delete-sweeps-its-own-table.
