# level-3-backup-hides-a-databases-loss: after a backup of 0.2.0 is restored, commits go on in a database that lacks confirmed ones

**Fixed.** Found by a model that tried to break the fixes of lost commits from outside.

The story is that of [old-backup-hides-a-databases-loss](old-backup-hides-a-databases-loss.md), with a backup of 0.2.0. The sale of the last pallet was called committed, nothing was parked or stopped, and the pallet was sold again.

**Promise.** D14e.

**Cause.** The first floors came from the tail and from `LaneState.Written`, and level 3 has kept neither. The restore then started a new lane, so no count was compared.
The same gap was in a cluster that had been upgraded in place. There a loss that reached back into level 3 had only its newer commits named, and their replay lifted the bar.

**Fix.** When such a cluster enters level 5, the numbers of each lane that precede the tail enter its database's floor, and count as forgotten (`txn/losses/level3_floors.go`). Their loss bars the database, as any loss beyond the tail does. An audit no longer skips a database because the tail is empty.

**A wrong guess.** We had feared that this could bar a sound database, since the count includes verdicts that stored nothing. But a database records those too, and a lane has always stopped if its database lacks one.

**Test.** `TestADatabaseThatLacksCommitsOfLevel3IsBarred`, and the script of this name.

**Cost.** A backup of 0.2.0 does not name its cluster, so a copy that is made from one also expects its databases to have the backup's commits.
The lost workflows are counted and not named, and a lost statement outside a lane [is not noticed](level-3-statement-is-lost-unnoticed.md), since level 3 has stored nothing of either.

**The attempt to break it,** by a model that had not written it. A dump from level 3 barred its database after an upgrade under load. No sound database was barred after a refusal, an outage, a rename, an upgrade by way of 0.3.0 or a restore.
