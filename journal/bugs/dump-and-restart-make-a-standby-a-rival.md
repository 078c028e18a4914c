# dump-and-restart-make-a-standby-a-rival: a restored dump brings back the refusal of a sound promoted standby

**Fixed.** Found by a model that tried to break the fixes of lost commits from outside.

The role may not call `pg_control_system()`. After a failover, a dump from before it is restored and replayed, and commits go on. Later the primary restarts while its standby is down, and dies. The standby has every confirmed commit, and is promoted. Nothing commits, and the status says only "connection refused".
This is what remains of [restart-makes-a-standby-a-rival](restart-makes-a-standby-a-rival.md).

**Promise.** D14d. The guide to services says "you may promote any of them".

**Cause.** `primary.keepMark` in `pgdriver/marks.go` puts back the row "mark of start ...", but not "mark of timeline 2", from which `proposeMark` takes the next start's mark. So that start gets a new one, which the standby lacks.

**Fix.** `keepMark` puts back both rows.

**Test.** `TestAServerThatHidesItsIdentifierKeepsItsMarkAcrossStarts`, and the script `databases/dump_and_restart_make_a_standby_a_rival.py`.

**Cost.** Two more statements in each proof of such a server, in the same round trip. A gateway must still reach the server between the restore and its next restart.
