# unfinished-upgrade-resends-a-named-follower: after a recovery at level 4, the runbook still pays twice

**Fixed.** Found by a model that tried to break the fixes of the operator's tools.

Every node has the new release, and two replicas are lost before `upgrade finish`. A payout that waited behind a booking was retried in the lost time. The operator names it in a `resolve`, and is told "not parked", which the runbook says keeps it out of the next step. `resend` pays again.
This is what remains of [runbook-cannot-resolve-a-follower](runbook-cannot-resolve-a-follower.md). At that level a resend also still takes a second hold, a retry reuses a key, and a join sees `FAILED` for a cancelled child.

**Cause.** `resolveUnlisted` exempts nothing below level 5. The runbook of a restore has `upgrade finish` before these steps, but that of a recovery does not, and `resend` does not ask for it.

**Fix.** A gateway refuses `resend` below level 5, and says to finish the upgrade and repeat the `resolve`. The runbook starts with that step.

**Test.** The script `operator/unfinished_upgrade_resends_a_named_follower.py`.

**Cost.** A cluster must finish its upgrade before it can resend. A `retry` or a cancellation at level 4 is not refused, so only the runbook keeps those from their old bugs.

**The attempt to break it,** by a model that had not written it. Ran resend at level 4 in an upgraded cluster with a home, with no restore. It was refused, and said to finish the upgrade.
