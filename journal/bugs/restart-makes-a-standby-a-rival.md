# restart-makes-a-standby-a-rival: without `pg_control_system()`, no gateway moves to a sound promoted standby

**Open.** Found by a model that tested the operator's tools from outside.

The role is that of [role-without-pg-control-system-never-commits](role-without-pg-control-system-never-commits.md). The primary restarts while its standby is down, and then dies. The standby has every confirmed commit, and is promoted. Nothing commits any more, and `sluice status` says only "connection refused". With that privilege the failover works.

**Promise.** D14d and R1. The guide to services says "you may promote any of them".

**Cause.** With no timeline, `primary.mark` in `pgdriver/marks.go` gives each start of a server a new mark, which waits for no standby. `Timeline.GivesWayTo` then takes the standby that lacks it for a rival.

**Proposed rule.** `tools check` asks for that privilege if a `url` has several hosts, or a mark binds only once a commit has been confirmed under it. The status names a host that is refused as a rival.

**Test.** The script `databases/restart_makes_a_standby_a_rival.py` is expected to fail.
