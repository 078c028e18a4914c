# delete-sweeps-its-own-table: a delete still takes a committed child that only a snapshot has looked for

**Fixed.** Found by a model that tested the fixes from outside.

A snapshot found no draft in a folder, and another workflow saved one. The caller got the folder and deleted it. That committed, and the draft, a row of the same table, was gone.
It happens with `ON DELETE CASCADE` if the snapshot's read is a `get` of the child. It happens with a SQL read if a trigger deletes the children. This is what remains of [get-clears-a-deletes-cascade](get-clears-a-deletes-cascade.md).

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): a delete of what only the snapshot has read fails, and "a write also reaches the rows of its cascades and triggers".

**Cause.** `needsTables` in `gateway/run/independent.go` is false for a delete and a read of one collection, so nobody asks for the cascades. By reading, a search has the same gap.
`cascadesInto` assumes on purpose that a trigger leaves the rest of its own table alone, which that page does not say. 341ee262 has both too.

**Fix.** A delete's own table is judged like any other that its cascades or triggers may reach.

**Test.** The script of this name, which CI plays.

**Cost.** If a table's delete trigger does more than log, a worker must repeat its snapshot's list before it deletes a row of it.

**The attempt to break it,** by a model that had not written it. Tried a put whose trigger writes what the snapshot read, and deletes that cannot reach it. Found [put-trigger-overwrites-a-snapshots-read](put-trigger-overwrites-a-snapshots-read.md) and [delete-fails-for-an-unrelated-get](delete-fails-for-an-unrelated-get.md).
