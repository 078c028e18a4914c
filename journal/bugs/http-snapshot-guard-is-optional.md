# http-snapshot-guard-is-optional: an HTTP caller that omits `covered` loses an update

**Fixed.** Found by a model that read the documents.

A snapshot named its caller and read 100. Another workflow added 50, and the caller put 110 and committed.

**Cause.** Only the client carried what a snapshot had covered to its caller.

**Fix.** The log keeps it from the snapshot's end, and sends back a caller's seal that lacks some of it. See [the rule](../all-that-a-run-is-told.md).

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`.

**Cost.** A new kind of row at level 5, for each workflow with a snapshot, until that workflow ends. Such a caller seals twice.
