# restart-makes-a-standby-a-rival: without `pg_control_system()`, no gateway moves to a sound promoted standby

**Fixed.** Found by a model that tested the operator's tools from outside.

The role is that of [role-without-pg-control-system-never-commits](role-without-pg-control-system-never-commits.md). The primary restarts while its standby is down, and then dies. The standby has every confirmed commit, and is promoted. Nothing commits any more, and `sluice status` says only "connection refused". With that privilege the failover works.

**Promise.** D14d and R1. The guide to services says "you may promote any of them".

**Cause.** With no timeline, `primary.mark` in `pgdriver/marks.go` gives each start of a server a new mark, which waits for no standby. `Timeline.GivesWayTo` then takes the standby that lacks it for a rival.

**Fix.** Such a role can still read the timeline's number. So all starts on one timeline now get the same mark, and only a promotion makes a new one.
The first idea was to tell the log that number. A gateway of 0.3.0 tells none for the same server, and would then have taken it for an old primary.

**Test.** `TestAServerThatHidesItsIdentifierKeepsItsMarkAcrossStarts`, and the script `databases/restart_makes_a_standby_a_rival.py`.

**Cost.** One more row for each timeline. Where `pg_walfile_name` is unavailable too, each start still gets a new mark, and the status may name only the host that is down.

**The attempt to break it,** by a model that had not written it. Played its story after a failover and the restore of an older dump. Broken: dump-and-restart-make-a-standby-a-rival.
