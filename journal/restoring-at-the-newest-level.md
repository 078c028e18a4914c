# A restore finishes the upgrade

Every user has a backup of level 4, since the upgrade begins with one. A restore went by that backup's level, and the runbook had `upgrade finish` follow it. But a restore decides once what is in doubt.
A tester showed that it [released booked stock](bugs/old-backup-releases-booked-stock.md) and [forgot the tail](bugs/old-backup-hides-a-databases-loss.md). By reading, it also lifted every bar, and dropped the order of an attempt's undos. Until the switch, a retry could reuse a key of the lost history, and a join could be told that a committed child had failed.

| option | verdict |
| --- | --- |
| the switch makes up for each rule, as [for resends](bugs/old-home-resends-what-a-stage-gave-up.md) | A tail that was cleared and a row that was released cannot be brought back |
| a restore records at level 4 what level 5 needs | Those records change as the log goes on, and an old replica would not change them. A loss that is named before the switch would get level 4's replay. Every later rule would need the same care |
| **a restore or a recovery raises the level first** | Chosen. Its state has no other replica yet, every node has been stopped, and the runbook asked for the switch anyway. Homes hear of the level before they hear of the loss |

These were weighed by reasoning, and only the last was built.

The way back to an older release is to restore with that release's program. So the state machine keeps the rules of a cluster that was restored at an older level, and `Machine.FinishUpgrade` is a step of its own.
A restore cannot ask workers for their level, as `upgrade finish` does, so the runbook has them upgraded first.
