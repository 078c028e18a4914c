# old-dump-exempts-a-standby: a listed standby is not waited for after a dump from before a failover is restored

**Fixed.** Found by a model that tried to break the fixes of lost commits from outside.

After a failover the old primary rejoins as the standby, and Sluice waits for it. The operator stops the gateway, and restores a dump from before the failover. The standby is down when the gateway starts.
The replay succeeds and a new deposit is confirmed, with `accept_lost_commits` off. The primary dies, and the promoted standby has none of them.

**Promise.** R3. The guide to services says "A commit is confirmed once every listed standby has it on disk", and exempts an old primary only "until it returns as a standby".

**Cause.** The dump brings back the row "primary at ..." of the host that is now the standby. `logEnd.exempts` in `pgdriver/standbys.go` believes that row unless this gateway has seen the host as a standby during this run of the primary. By reading, a restart of the primary does as well as one of the gateway. 0.3.0 waits for no standby.

**Fix.** The row now holds the id of the transaction that wrote it, and counts only while that is its `xmin` (`pgdriver/superseded.go`). Replication and `VACUUM FULL` keep `xmin`, and every restore changes it.
The first idea was the table's file, but `VACUUM FULL` changes that, and a restore of data alone does not.
That rule alone would stop commits after a restore while an old primary is still dead. So a gateway that saw the original just before, and has been in touch with the primary every five seconds since, renews the copy.

**Test.** `TestARestoredDumpExemptsOnlyAHostThatWasExemptJustBefore`, and the script `databases/old_dump_exempts_a_standby.py`.

**Cost.** After a restore that no gateway has watched, or one into tables that a gateway has seen empty, commits wait for a dead old primary until it is mended or taken out of `url`. The status names it. The database alone cannot tell that host from a standby that is down. The log could, but it only [overrules a note](base-backup-exempts-a-standby.md).
Each proof of a database with several hosts takes one more query.

**The attempt to break it,** by a model that had not written it. Restored a base backup in place of a dump, which keeps xmin. Broken: [base-backup-exempts-a-standby](base-backup-exempts-a-standby.md).
