# scopes-escape-max-kept-mib: open workflows with large scopes take every replica far past its bound on memory

**Fixed,** from protocol level 5.

A model that tested the core from outside found it. With `max_kept_mib = 64`, 8,900 workflows with scopes of 256 resources took each replica past 2 GiB, and none was refused.

**Cause.** The log counted the bytes that it had been sent, and not what it built around them. A claim on a name of 20 bytes takes 490 to 710 in the frontier alone.
The same was true of a repair's claims, advisory claims, horizons, an intent's locks, and the row and locks of a pending call.

**Fix.** Each of those is counted where it enters and leaves its index, with `CountOverhead`. The log keeps one tally with that overhead and one without, and its level says which is in force. So no row changes, and the switch needs no recount.

A count stops only new workflows. A submitted workflow is let in before it names its scope, and a waiting seal of 2 MB may turn into 50 MB of claims.
So at twice the bound a scope of over four resources aborts its attempt, and a repair of over four reads claims nothing. Validation relies on no claim, and the oldest attempt is exempt, so each ends in its turn.

The same run is now refused at 248 open workflows, with 148 MiB in a replica.

**Tests.** `TestScopesCountTowardsWhatIsKept`, which also plays the old rule, `TestAtTwiceTheBoundOnlyTheOldestAttemptClaimsMuch`, and `TestNoShapeOfClaimsTakesMoreThanItCountsFor`.
Every script checks that a restarted twin has the same count, and that it ends at 0.

**Cost.** The default of 512 MiB holds about 500,000 claims. 20,000 open workflows with three pending calls each count for about 90 MiB more than before.
