# follower-promises-an-unrehearsed-insert: a promise was accepted whose insert could not be made

**Fixed** before any release. Found by a tester of [promises in the line](../promises-in-the-line.md).

A follower had an ordinary intent that inserts a row, and then a promise that puts it. The first turned out stale. The promise was accepted, although a default made every insert fail, so its booking would have been parked.

**Cause.** Before its turn the follower took the put for an update, and counted the promise as rehearsed. In its turn the put was an insert.

**Fix.** A promise does nothing early if its row exists only by an earlier intent of the batch.

**Test.** `TestAFollowerRehearsesAPutThatTurnsOutToInsert`.
