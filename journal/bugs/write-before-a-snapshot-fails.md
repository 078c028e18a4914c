# write-before-a-snapshot-fails: a put fails for a snapshot that its workflow took afterwards

**Open.** Found by a model that tested the clients from outside.

A workflow stores a new order, and then searches all orders in a snapshot. With no rival, the put fails with "seen only in a snapshot". Nothing takes effect. A `get` before the put avoids it.

**Cause.** A commit does not say where in its run a snapshot was taken, and a search covers its whole range against every put.

**What was tried.** A put of a missing embedded record was let through if the log knew of no commit on its key since the snapshot. The script passed, but a put then revived a record that the snapshot had found and a rival had deleted.
`tellCovers` watches only opaque resources. So that was taken out again.

**What could be tried.** The log could watch embedded records too. To tell the order instead, each SDK would have to send its delayed writes before a snapshot, and the commit a position.

**Test.** The script `write_before_a_snapshot_fails.py` is expected to fail.
