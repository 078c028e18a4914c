# base-backup-exempts-a-standby: a primary that was restored from a base backup confirmed commits without a listed standby

**Fixed.** Found by a model that tested the operator's tools from outside.

A base backup was taken after a failover, before the old primary had rejoined. The primary was later restored from it while the standby was down, and the gateway ran throughout. Commits were confirmed without that standby, which lacked them once it was promoted.

**Promise.** R3, and that a commit is confirmed once every listed standby has it.

**Cause.** Only the database knew that the old primary had rejoined, and a restore takes that knowledge back. The fix of [old-dump-exempts-a-standby](old-dump-exempts-a-standby.md) tells a dump's note by its `xmin`, which a physical restore keeps.

**Fix.** The log keeps the hosts that were standbys when last seen, and no note exempts one of those (`pgdriver/roles.go`). The roles travel with the timeline, which a gateway logs before it uses a restarted server. So a commit asks nothing more.

**What else was weighed.** A gateway could remember a standby beyond one run of the primary. That would pass the script, but not help a new gateway.
The log could replace the notes. But `resolve-prepared` must work with no cluster, and each commit beside a dead old primary would have to ask the log.

**Tests.** `TestANoteFromABaseBackupExemptsNoHostThatHasRejoined`, `TestTheLogKnowsWhichHostsWereStandbysWhenLastSeen`, and the script `databases/base_backup_exempts_a_standby.py`.

**Cost.** Each gateway logs a command when a host's role changes. If Sluice too is restored to before the old primary's return, nothing is left that knows of it, and that host is awaited only once it answers.
