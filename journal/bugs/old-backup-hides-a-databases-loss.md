# old-backup-hides-a-databases-loss: after a backup of 0.3.0 is restored, a database's loss goes unnoticed

**Open.** Found by a model that tested the operator's tools from outside.

One disaster takes the cluster and its database. Sluice's backup, which 0.3.0 took, has the sale of the last pallet, and the database's dump lacks it. The operator restores both with this release, and runs `upgrade finish`. The sale is called committed, nothing is parked, and the pallet is sold again.
This is what remains of [recovery-hides-a-databases-loss](recovery-hides-a-databases-loss.md).

**Promise.** D14e, R3 and N3. Only the protocol's page on level 4 makes an exception.

**Cause.** `keepLosses` in `txn/floors.go` clears the tail if the backup is below level 5.

**Proposed rule.** That of [old-backup-releases-booked-stock](old-backup-releases-booked-stock.md): a restore by this release keeps the tail at any level.

**Test.** The script `admitted/old-backup-hides-a-databases-loss.py` is expected to fail.
