# old-dump-exempts-a-standby: a listed standby is not waited for after a dump from before a failover is restored

**Open.** Found by a model that tried to break the fixes of lost commits from outside.

After a failover the old primary rejoins as the standby, and Sluice waits for it. The operator stops the gateway, and restores a dump from before the failover. The standby is down when the gateway starts.
The replay succeeds and a new deposit is confirmed, with `accept_lost_commits` off. The primary dies, and the promoted standby has none of them.

**Promise.** R3. The guide to services says "A commit is confirmed once every listed standby has it on disk", and exempts an old primary only "until it returns as a standby".

**Cause.** The dump brings back the row "primary at ..." of the host that is now the standby. `logEnd.exempts` in `pgdriver/standbys.go` believes that row unless this gateway has seen the host as a standby during this run of the primary. By reading, a restart of the primary does as well as one of the gateway. 0.3.0 waits for no standby.

**Proposed rule.** Such a row exempts a host only if the server has inherited it by replication: it could hold its table's file, or the log could keep which hosts have returned.
