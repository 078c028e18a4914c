# restore-and-promise-wait-for-each-other: a restore and a booking wait for each other

**Fixed.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** `pg_restore --clean` starts while one prepared booking is out. It and the booking wait for each other, and nothing is parked. So does `VACUUM FULL sluice_verdicts` (`--vacuum`). Unlike restore-waits-for-a-leftover, it takes no failure.

**Cause.** The promise locks `sluice_verdicts`, and `States` in `gateway/driver/pgdriver/early/early.go` must read that table before the commit.

**Fix.** Rule D of [the rules for ending promises](../ending-promises.md). If Sluice's table is out of reach, a second pass still lists `pg_prepared_xacts`, and ends what it finds. Where late writes go first it cannot, so the command that waits is cancelled.

**Test.** `TestEndingAPromiseNeedsOnlyItsName`, `TestLateWritesMayGoFirst`. The slow story `slow/operator/restore_and_promise_wait_for_each_other.py`.

**Cost.** None. `pg_restore --clean` that waits for a promise's read locks still needs a person.
