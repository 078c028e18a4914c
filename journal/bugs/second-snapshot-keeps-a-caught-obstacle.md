# second-snapshot-keeps-a-caught-obstacle: a workflow still waits for a service that it can do without

**Fixed.** Found by a model that tested the operator's tools from outside.

A submitted workflow charges, catches the failure of an optional snapshot, and reads a rate in a second snapshot. Both services are down, and then the rates come back. New orders commit. This one goes on aborting on the optional service, by the code for up to an hour.
This is what remains of [caught-snapshot-becomes-the-obstacle](caught-snapshot-becomes-the-obstacle.md).

**Promise.** N111, D40a and R1.

**Cause.** `forgetFailedSnapshots` in `gateway/run/forcaller.go` runs only at the caller's own next call. Another snapshot is no such call. The order of their random ids then decides which read is the obstacle, so about half of such workflows are hit.

**Fix.** A snapshot's outage replaces those of the snapshots that have already failed, as a run's latest failed read does. They used to be taken in the order of their ids.

**Test.** `TestTheLatestSnapshotToFailIsItsCallersObstacle`, and the script of this name.

**Cost.** None.
