# A grant expired only on a replica that had restarted

Never released.

**How it showed.** In the simulator's seed 6000000000050, a replica that had loaded a checkpoint granted a submission, and the others did not.

**Cause.** The sweep for expired grants passed over a lease for ten seconds, since every end was thought to be set at least that far ahead. A restarted replica looks at once.
But a revoked intent has the greatest deadline, and the end of its branch's grant overflows into the past.

**Fix.** Whoever sets an end tells the lease's holding. At level 5 such a grant still expires at the next sweep, as in 0.4.0, which costs its submission one start. From level 6 it keeps its end.

**Tests.** `TestTheIndexesOfRunningSubmissionsAgreeWithTheRows`, which now draws any end at both levels, and `TestAGrantOutlastsTheRevokedIntentOfOneBranch`.
