# At Tidewater's load on PostgreSQL, waits reached seconds

**Open.** The fix below halved the lane's statements, and did not end the backlog. At full load the p99 was 5.2 s and 3.6 s, and a third run on a crowded host tipped into an overload.
1ecd375 had 3.7 to 5.4 s in [the same comparison](../cost-of-the-fixes.md). So d253b01 is not the cause, or not the only one. The next suspect is 06f16b6, as the end of "Fix" explains, and after that a bisection at full load.

## How it showed

In eight runs of `workloads/postgres.toml` the p99 of the added wait was 3 to 32 s, against 47 to 68 ms at 3b041d9. In the one quiet run only `ship-split` waited long.

## Cause

`ship-split` reads a popular row and overwrites it. On PostgreSQL such workflows take strict turns. A seal waits for the verdict of the last intent on the row (`intents.Blocker`), is then stale,
is repaired through its worker, joins the back of the lane, and waits for its own verdict. A turn includes the rest of the SQL transaction that is under way and the whole of the next one.
The top manifest is offered about 34 overwrites a second, so its queue grows without bound once a turn passes about 29 ms.

The lane's transactions grew with d253b01. Since then every intent was followed by the seven statements of `resetSession`, a time limit and a reading of the clock, where a plain row had none of them.
The lane is one connection, and at 3,000 intents a second it is busy for most of the time, so a little more work for each intent makes each transaction much longer.
With an otherwise idle lane, one row took all of 132 overwrites a second, both at 3b041d9 and before this fix. So the turn grew only with the lane's load.

## Fix

The reset cannot just be taken out, since a default, a check or a policy could then set the next workflow's tenant. It is now skipped, with the check of deferred constraints, for an intent that uses only *plain* tables.
Those have no trigger, foreign key, rule, policy, partition, sequence or type of the user's, and their expressions use only PostgreSQL's own immutable functions and `now()`. See `pgdriver/plain.go`.
The table's fingerprint covers all of that, so a transaction that took a changed table for plain is rolled back.

`BenchmarkLane`, with batches of 60, in two alternating rounds on four cores of a crowded machine:

| | 3b041d9 | 1ecd375 | with the other fixes of this release | with this fix |
| --- | --- | --- | --- | --- |
| statements for an intent | 8.04 | 17.33 | 17.34 | 7.73 |
| round trips for a batch | 7.07 | 7.07 | 7.07 | 7.07 |
| intents a second | 6,264, 7,770 | 4,910, 5,913 | 4,609, 6,618 | 6,904, 6,770 |

So the other fixes add no transaction and no round trip to such a workload. One row still takes one overwrite for each turn, and a table that is not plain still pays for the reset.

The queue itself holds up nobody else. With `--rtt 10ms`, one row was offered three times what it could take, and its workflows waited 26 s at the median. Beside it `ship` had a p99 of 611 ms,
against 554 ms when those overwrites were spread over 2,000 rows. In the runs in which every shape waited, the host was crowded.

`postgres.toml --scale 0.1 --for 40s`, once each on the same crowded cores, had a median of 44 ms and a p99 of 196, against 54 and 154 at 3b041d9. Neither had a violation.

These figures were not taken at full load, which needs an idle machine of 32 cores. They do not rule out a second cause: since 06f16b6 a gateway's threads may be 90% busy, where they were 55%,
and each of the lane's round trips waits for one. At a small scale, the noise hid any difference.

## Tests

`TestAPlainIntentCostsFewStatements` counts the statements. `TestATableThatStopsBeingPlain` has eleven ways to give a table code or a deferred constraint while the lane runs.
The script `row_queue_holds_up_nobody_else` pins the rule for bystanders, which held before too. `TestPostgresBacklog` in `internal/lab/repro` runs the workload at full load, and is expected to fail.

## Cost

A new check, default or statistics object on a table now makes one of the lane's transactions start again, as a new column or index does.

## The attempt to break it

`TestATableThatStopsBeingPlain` was given six more ways to make a table run code while the lane runs: an array of a domain, a domain's default, an inherited check, a query in a default,
an operator class and a trigger's condition. No setting or lock reached the next workflow. By reading, every other way out of a transaction resets or closes the session.
An operator or a cast that a user has defined between PostgreSQL's own types was not seen, which is [users-overloads](users-overloads.md). The backlog itself was not measured again.
