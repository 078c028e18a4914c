# new-trigger-overwrites-a-snapshot: a trigger that is added during an attempt can overwrite what only its snapshot has read

**Fixed.** Found by a model that read the rule for [observed tables](../observed-tables.md).

**How it shows.** A snapshot reads 100, and another program adds 50. The workflow makes a reversible insert. A migration then gives that table a trigger which stores the inserted value in the snapshot's row. The workflow inserts 110, and commits: the 50 are lost.
With the trigger there from the start, that write fails. By reading, a deciding call has the same gap.

**Cause.** The gateway asks once in an attempt which tables a statement's text may overwrite, and may be given an answer that is a second old. The server reports a reversible call's tables only where its code cannot be read.

**Fix.** The statement is [judged by its own session](../observed-tables.md#a-trigger-that-was-just-added). A new foreign key that cascades had the same gap in a database with no code, whose stamp was empty.

**Test.** `TestNewCodeDoesNotOverwriteWhatOnlyASnapshotHasRead`, and `TestANewCascadeDoesNotDeleteWhatOnlyASnapshotHasRead`.
