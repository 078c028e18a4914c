# old-backup-hides-a-databases-loss: after a backup of 0.3.0 is restored, a database's loss goes unnoticed

**Fixed.** Found by a model that tested the operator's tools from outside.

One disaster takes the cluster and its database. Sluice's backup, which 0.3.0 took, has the sale of the last pallet, and the database's dump lacks it. The operator restores both with this release, and runs `upgrade finish`. The sale is called committed, nothing is parked, and the pallet is sold again.
This is what remains of [recovery-hides-a-databases-loss](recovery-hides-a-databases-loss.md).

**Promise.** D14e, R3 and N3. Only the protocol's page on level 4 makes an exception.

**Cause.** `keepLosses` in `txn/floors.go` clears the tail if the backup is below level 5.

**Fix.** [A restore finishes the upgrade first](../restoring-at-the-newest-level.md). A restore also lifted a bar of level 4. That now stays, with its entries in the order of their commits.

**Test.** `TestALossOfLevel4StillBarsAfterARestoreAndIsReplayedInOrder`, and the script `admitted/old-backup-hides-a-databases-loss.py`.

**Cost.** A backup of 0.3.0 does not name its cluster. So a copy that is made from one also expects its databases to have the backup's commits. Level 3 kept no tail, so nothing can be named from its backups.

**The attempt to break it,** by a model that had not written it. A restore and a recovery of 0.3.0's data with a home, beside an older dump, named and replayed all three losses. Broken with a backup of 0.2.0: level-3-backup-hides-a-databases-loss.
