# level-3-backup-hides-a-databases-loss: after a backup of 0.2.0 is restored, commits go on in a database that lacks confirmed ones

**Open.** Found by a model that tried to break the fixes of lost commits from outside.

The story is that of [old-backup-hides-a-databases-loss](old-backup-hides-a-databases-loss.md), with a backup of 0.2.0. The sale of the last pallet is called committed, nothing is parked or stopped, and the pallet is sold again. It shows with a home too.
That entry admits that nothing can be named from such a backup. But the loss is not even noticed, though the backup's lane has decided more workflows than the database has.

**Promise.** D14e. The changelog says that a restore finishes the upgrade "so that older data gets every protection".

**Cause.** `Tail.LeaveLevel4` in `txn/losses/level4_floors.go` builds floors from the tail and from `LaneState.Written`, and level 3 has kept neither. The restore then starts a new lane, so no count is compared.

**Proposed rule.** A lane with no `Written` gives its own database a floor from its count. The loss then bars that database, as one beyond the tail does.

That was not built. The count includes verdicts that stored nothing, which a sound database may lack, so it could bar one at an ordinary upgrade. It would have to apply only at a restore.
