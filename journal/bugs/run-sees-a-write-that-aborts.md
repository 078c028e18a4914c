# run-sees-a-write-that-aborts: a run is shown a write that then aborts

**Fixed.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** A sale awaits a lagging standby. Another workflow reads its buyer, and sends a reversible invoice. After a failover the sale fails.
It takes an asynchronous standby in `url`, and a failover. No opt-in.

**Cause.** A load returned whatever the primary had, and a primary shows a commit before an asynchronous standby has it. So did SQL reads, searches, rehearsals and snapshots.

**Fix.** Each of those looks at the lanes' rows behind its read. If they have moved, it waits until the listed standbys have the log that far (`pgdriver/sight.go`).

**Test.** `TestNoReadShowsAWriteThatAFailoverTakesBack`. The slow story `slow/record/run_sees_a_write_that_aborts.py`.

**Cost.** Nothing unless the url lists a standby. Then reads wait for a standby that is down, once a commit does. [Evidence of a commit](../evidence-of-a-commit.md#what-a-run-may-see) has the times.

**The attempt to break it,** by a model that had not written it. Under [the same load and failovers](locked-row-skips-the-standby.md), SQL reads and snapshots recorded the time at which each row was made, which a second making would change. None of 6,585 rows that they saw was taken back. 0693ddee showed two such rows in one of three runs. But a read waits more often than it must: [dead-standby-stops-snapshots](dead-standby-stops-snapshots.md).
