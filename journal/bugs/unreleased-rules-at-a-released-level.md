# unreleased-rules-at-a-released-level: an upgraded replica applied 0.5.0's log by other rules

**Fixed.** Foreseen by the model that reviewed the refused work, and shown by replaying logs. No release had it.

**How it showed.** 45 of 82 simulated clusters had a log for which 0693ddee and b9791818 gave another reply or stored another row. In a rolling upgrade, replicas would have diverged. A new gateway also refused every late write until the database had a new guard.

**Cause.** b9791818 was written while level 6 was unreleased, so it changed that level's rules in place. Then 0693ddee became the release.

**Fix.** Each of those changes waits for level 7: see [level-7.md](../level-7.md).

**Test.** `TestALogOfTheLastReleaseIsAppliedByItsRules`, and `TestPromisesOutliveAKillAndAChangeOfRelease` for the guard.

**Cost.** Its fixes and gains take force only at `upgrade finish`.
