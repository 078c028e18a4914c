# restore-and-promise-wait-for-each-other: a restore and a booking wait for each other

**Open.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** `pg_restore --clean` starts while one prepared booking is out. It and the booking wait for each other, and nothing is parked. So does `VACUUM FULL sluice_verdicts` (`--vacuum`). Unlike restore-waits-for-a-leftover, it takes no failure.

**Cause.** The promise locks `sluice_verdicts`, and `States` in `gateway/driver/pgdriver/early/early.go` must read that table before the commit.

**A fix to try.** End a transaction that `pg_prepared_xacts` lists without reading any table.

**Test.** The slow story `slow/operator/restore_and_promise_wait_for_each_other.py`.
