# snapshot-of-a-replaced-column: a snapshot sums 0 where every state has 600

**Fixed.** Found by a model that was asked to break an earlier fix.

A migration replaced a column by a copy, or moved a child table's rows to its parent, between two reads of a snapshot.

**Cause.** The check of a snapshot's tables compared files, names and partitions, but neither columns nor inheritance.

**Fix.** A table has also changed if it has a new column, or if a catalog row of its columns, children, rules or policies has since been deleted or updated by a committed transaction.
To ask that each child be locked, as was first proposed, would fail `FROM ONLY` for ever.

**Test.** `TestNoSnapshotReadsAColumnAChildOrAViewThatWasReplacedAfterItsMoment`.

**Cost.** Four more catalog look-ups for each table of a snapshot's read. Any `ADD COLUMN` makes an open snapshot of that table be validated.

**The attempt to break it,** by a model that had not written it. A view that was replaced between two reads gave the right sum. A replaced function did not: snapshot-of-a-replaced-function.
