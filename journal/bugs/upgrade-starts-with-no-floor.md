# upgrade-starts-with-no-floor: after the upgrade, a restore loses a statement unnoticed

**Fixed.** Found by a model that tried to break the fixes of lost commits.

Ann takes a seat by a reversible statement under 0.3.0. After `upgrade finish`, and before the database's next commit, an older dump is restored on the running server. Nothing is parked. Bob takes her seat, and both are mailed.

**Cause.** `Tail.Require` in `txn/losses/history.go` does nothing below level 5, and the upgrade builds no floor from the tail, which does have her statement.

**Fix.** The step to level 5 gives each database a floor (`txn/losses/level4_floors.go`). Statements and a coordinator's intents come from the tail, without those that an audit has named.
The tester's rule, the tail's newest entry, would not do: a participant that was only read has no record of that intent, and would seem to have lost it. So votes come from the lanes, which note each database's last write.

**Test.** `TestARestoreJustAfterTheUpgradeLosesNothingUnnoticed`, and the script `databases/upgrade_starts_with_no_floor.py`.

**Cost.** That one command decodes the tail, which is up to 32 MiB. It was not timed.

**The attempt to break it,** by a model that had not written it. Under 0.3.0 each of two databases in turn lost a joint commit and had it replayed; after the upgrade the same dump was restored again. No false loss, and the second loss was named. Held.
