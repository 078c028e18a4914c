# a-restarted-replica-expired-a-grant: replicas disagreed about an overdue grant

**Fixed.** The disagreement was never released. The overflow behind it was, and is fixed from level 6.

**How it showed.** In seed 6000000000050 a replica that had installed a snapshot ended a grant, and the others did not.

**Cause.** A lease's grants were searched only every 10 s, on the argument that nobody sets a grant's end nearer than that. But a revoked intent leaves its attempt the greatest deadline there is,
and the end of a branch added 10 s to that. So the grant's end overflowed, and had passed. A replica that had just loaded its rows saw that at once.
In 0.4.0 the same overflow costs a workflow with branches one lost attempt.

**Fix.** The index no longer rests on an argument: each change of a grant's end lowers the time of its lease's next search. Such a branch leaves the grant's end as it was.

**Tests.** `TestTheIndexesOfRunningSubmissionsAgreeWithTheRows`, which now draws any end and both levels, and `TestAGrantOutlastsTheRevokedIntentOfOneBranch`.
