# rejoined-standby-is-forgotten: a gateway's restart forgets that an old primary is a standby again

**Fixed.** Found by a model that tried to break the fixes of lost commits.

The old primary returns as a standby at a quiet time, and the gateway sees it. Later that standby is down, and the gateway restarts. A sale is confirmed and mailed without it, and the next failover loses that sale with `accept_lost_commits` off. The loss is named.

**Cause.** `examine` in `pgdriver/standbys.go` notes the return only in memory, in `standbyOf`. Only a commit's `awaitStandbys` deletes the row "primary at ...".

**Fix.** `tendHost` deletes that row on the primary in its next round after the host has answered as a standby.

**Test.** `TestANewGatewayAwaitsAnOldPrimaryThatHasRejoined`, and the script `databases/rejoined_standby_is_forgotten.py`.

**Cost.** One write for each change of roles.

**The attempt to break it,** by a model that had not written it. Four failovers with two gateways, where gateways and the primary restarted while the rejoined standby was down. Commits waited, and none was lost.
