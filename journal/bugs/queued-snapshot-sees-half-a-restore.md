# queued-snapshot-sees-half-a-restore: a snapshot reads a table that a restore has yet to load

**Fixed.** Found by a model that tested the core from outside.

**How it showed.** A report waited for a connection while a dump began to be restored. It then counted 0 rows of 29, and mailed that.

**Cause.** The relay proved the database's floor, and only then did the driver wait for a session.

**Fix.** The snapshot's own first query asks whether a restore is under way (`pgdriver/view.go`).

**Test.** `TestNoSnapshotOpensWhileADumpIsBeingRestored`.

**Cost.** One more query in a round trip that a snapshot already made.

**The attempt to break it,** by a model that had not written it. It read the change and found no gap. Its script passes, and it tried no further case.
