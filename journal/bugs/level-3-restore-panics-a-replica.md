# level-3-restore-panics-a-replica: before `upgrade finish`, a report from a lost history stopped a restored replica

**Fixed.** The simulator found it, with seed 7000271829066. A model that read this journal saw that it was mended only from level 4 on.

**How it showed.** After a restore, a worker reported a call that the lost history had made, while the restored log still had it behind another effect. It ended out of turn. Every replica then panicked when that other effect ended.

**Cause.** Level 3 must believe such a report, since a replica of 0.2.0 does. The earlier effect went on listing a follower that was gone.

**Fix.** An inherited effect forgets such followers just before it would release them. The first idea was to unlink the follower at the report. But the state would then differ from an old replica's while that still runs. Now the two agree up to the entry at which the old one stops.

**Test.** `TestAtLevel3AReportOutOfTurnStopsNoReplica`.

**Cost.** A look-up for each follower of an effect that was inherited, parked or retried.

**The attempt to break it,** by a model that had not written it. Restored five ordered effects with 0.2.0, upgraded the nodes and resolved the effects at level 3; no replica stopped. No report came out of turn, so the trigger itself was not played.
