# old-backup-releases-booked-stock: a restore of the backup from before the upgrade still releases booked stock

**Fixed.** Found by a model that tested the operator's tools from outside.

The operator takes the backup that the upgrade's first step asks for, and upgrades. At level 5 a workflow holds the last pallet, its carrier books, and the cluster is lost. The operator restores that backup with the new binary, and runs `upgrade finish` before any work, as the runbook says. The next order releases the pallet and books it again. Nothing is parked.
A promise that was open at such a backup is parked, and is released too. This is what remains of [restore-releases-booked-stock](restore-releases-booked-stock.md).

**Promise.** N224 and D14l. The guide to services says that the rows stay reserved. Only the protocol's page on level 4 and that entry make an exception, and here the cluster is at level 5 before its first commit.

**Cause.** `noteLostPromises` in `txn/intents/restored.go` goes by the backup's level, and `upgrade finish` does not make up for it. By reading, `keepLosses` in `txn/floors.go` likewise clears the tail of such a backup.

**Fix.** [A restore finishes the upgrade first](../restoring-at-the-newest-level.md).

**Test.** `TestAnOldBackupIsRestoredByTheNewestRules`, and the script `admitted/old-backup-releases-booked-stock.py`.

**Cost.** No node of an older release can join a cluster that this release has restored.

**The attempt to break it,** by a model that had not written it. Only the raising of the level was tried, with no promise open: data of 0.2.0 and 0.3.0 with a home, owed mails and an open charge was restored and recovered. Each came up at level 5, sent each mail once and parked the refund.
