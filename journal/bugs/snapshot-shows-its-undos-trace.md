# snapshot-shows-its-undos-trace: a snapshot shows a retry its own cancelled order

**Fixed.** Found by a model that tested the connectors from outside.

A retry found its cancelled order in a list, ordered nothing, and mailed "is ordered".

**Cause.** Only reads in the footprint met the check for traces, and a snapshot had an id of its own.

**Fix.** A call that is a snapshot is checked before it is answered. A snapshot's seal is checked under its caller's id. A check at the caller's commit would have failed answers from before the undo, once any rival had written to the table.

**Test.** `TestNoSnapshotShowsItsCallerATrace`.

**Cost.** One more logged query for such a call, if some tool may leave a trace there. The check of `tx.snapshot` needs level 5.
