# index-is-dropped-on-an-old-snapshot: a promise lost its key's index, and was parked

**Fixed** before any release. Found by reading, and then reproduced.

Above READ COMMITTED, `DROP INDEX CONCURRENTLY` passed the guard although a promise was open, if that had committed after the command's snapshot.

**Cause.** The guard sees past an old snapshot by trying an insert. PostgreSQL refuses that command in a transaction that has written, so the guard only read.

**Fix.** A late write can need two indexes: that of its collection's key, and the replica identity. Above READ COMMITTED the guard refuses to drop those concurrently, and says to use READ COMMITTED. Any other index is dropped as before.
To note each first pass's transaction in a sequence would be exact too, but would cost every batch, and a restored dump would have numbers from another server.

A model that had not written it read it, and found no fault. The guard of 0.4.0 lacks this rule until it is migrated, and from level 6 no promise opens beside that guard.

**Test.** `TestNoIndexThatAPromiseNeedsIsDroppedOnAnOldSnapshot`.
