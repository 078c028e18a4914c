# lost-commits-beyond-the-tail: a loss of over 32 MiB of commits cannot be named

**Fixed,** as far back as `id_memory`. A model that read the documents found it. The tail holds about 33 s of Tidewater's load, so every real restore of a backup reached beyond it. The older workflows stayed charged and mailed, with no rows and no name.

**Cause.** Only the tail said which workflow had which number in a lane.

**Fix.** The homes keep each committed id anyway. Its tombstone now has that number too, and `sluice lost` lists those that a database lacks. [The options and the cost](../what-a-database-has.md#beyond-the-tail).
A participant's loss in a lane that the tail had dropped altogether was not even counted, since the audit could not tell a write from a read. The log now keeps each lane's last write. Nor were the statements of an earlier server.

**Test.** `TestEveryLostCommitIsNamed`, on real servers with and without homes, and `TestADerivedIDIsNamedBeyondTheTailOnceACheckpointHasIt`.

**What is left.** A loss that is older than `id_memory`, or than the upgrade to level 6, bars its database and is counted. No bounded store can name it. Let n workflows commit after a backup, with ids of b bits that their callers chose freely. After the restore the database has nothing of them. So Sluice's own state must tell 2^(nb) histories apart, which takes nb bits, and n has no bound.
Nor can commits wait for the next backup, since an operator may restore any earlier one. Only an archive that grows for ever would do, and the database's own WAL archive is that.
