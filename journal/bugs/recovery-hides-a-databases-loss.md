# recovery-hides-a-databases-loss: after `sluice recover`, a database's loss goes unnoticed

**Fixed.** A model that tested the operator's tools found it. One disaster took two replicas and a primary whose standby lacked a sale. The recovered cluster called that sale committed, parked nothing, and sold the last pallet again.

**Cause.** A restore or a recovery cleared the tail and lifted every bar, since the history that it had lost might have replayed any entry.

**Fix.** It keeps the tail, the floors and the bars, and notes the positions that it has lost. A replay stops and asks if the database has a lane that began between those. It also finds a receipt that an operator left then.
A copy under another name still forgets all this, when its first gateway reaches a database. A restore does not know the name under which it will run, so it cannot decide that itself.

**Test.** `TestARestoreOfSluiceHidesNoLossOfADatabase`.

**Cost.** A cluster that is restored under its own name beside an older database now waits for a replay.

**The attempt to break it,** by a model that had not written it. Restored Sluice before and after a database's loss and its replay. Losses were named and nothing was repeated, but for a backup of 0.3.0: old-backup-hides-a-databases-loss.
