# upgrade-starts-with-no-floor: after the upgrade, a restore loses a statement unnoticed

**Open.** Found by a model that tried to break the fixes of lost commits.

Ann takes a seat by a reversible statement under 0.3.0. After `upgrade finish`, and before the database's next commit, an older dump is restored on the running server. Nothing is parked. Bob takes her seat, and both are mailed.

**Cause.** `Tail.Require` in `txn/losses/history.go` does nothing below level 5, and the upgrade builds no floor from the tail, which does have her statement.

**Test.** The script `databases/upgrade_starts_with_no_floor.py` is expected to fail.
