# stale-plan-delays-an-audit: an idle database's loss is not named until its next use

**Fixed.** Found by a model that was fixing [renamed-database-hides-a-loss](renamed-database-hides-a-loss.md), whose script and its control found nothing parked in 3 of 34 runs.

**Cause.** After a dump was restored in one transaction, a pooled session's check of the floor failed every second with "cache lookup failed for function". It had probably been prepared while the restore replaced `sluice_unexpected`. That error asks for a retry and not for an audit, and the pool kept lending the same session. The next commit did stop the lane.

**Fix.** A proof that meets an internal error ends its session.

**Test.** `TestAProofThatMeetsAnInternalErrorEndsItsSession`, which raises that error's code and does not play the race.

**Cost.** One new connection.

**The attempt to break it,** by a model that had not written it. Thirty restores under load with two gateways, twenty in one transaction, against lanes and statements. Commits resumed each time, and the totals matched what was confirmed. Held, though the race may not have occurred.
