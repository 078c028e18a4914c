# run-sees-a-write-that-aborts: a run is shown a write that then aborts

**Open.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** A sale awaits a lagging standby. Another workflow reads its buyer, and sends a reversible invoice. After a failover the sale fails.
It takes an asynchronous standby in `url`, and a failover. No opt-in.

**Cause.** `Load` in `load.go` returns whatever the primary has.

**A fix to try.** A load should wait for the verdict of any intent that writes its row.

**Test.** The slow story `slow/record/run_sees_a_write_that_aborts.py`.
