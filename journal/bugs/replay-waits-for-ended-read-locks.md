# replay-waits-for-ended-read-locks: a replay never ended, behind the read locks of a booking that had committed

**Fixed** before any release. Found by a model that read the code.

A standby had a promise's apply, but not the `ROLLBACK PREPARED` of its read locks, which comes a moment later. A lost commit had then written a row that the promise had read. Each replay failed with "another program holds a lock".

**Promise.** Lost commits can be replayed.

**Cause.** That rollback is in no lane's tail, and a sweep does nothing in a database that lacks commits.

**Fix.** A replay that is busy ends the read locks of promises that have ended, unless their writes are still prepared.

**Test.** `TestNoReplayWaitsForReadLocksWhoseEndWasLost`.

**Cost.** That may include a promise whose late writes have yet to be replayed. Its reads are then as unprotected as those of any lost commit.
