# At Tidewater's load on PostgreSQL, waits reach seconds

**Open.** The cause below was found by reading and by counting statements. It has not been confirmed by a run at full load, and no fix was tried.

## How it showed

In eight runs of `workloads/postgres.toml` the p99 of the added wait was 3 to 32 s, against 47 to 68 ms at 3b041d9. In the one quiet run only `ship-split` waited long.

## Cause

`ship-split` reads a popular row and overwrites it. On PostgreSQL such workflows take strict turns. A seal waits for the verdict of the last intent on the row (`intents.Blocker`), is then stale,
is repaired through its worker, joins the back of the lane, and waits for its own verdict. Nothing overlaps, so the row takes one commit for each turn. A turn includes the rest of the SQL
transaction that is under way and the whole of the next one. The top manifest is offered about 34 overwrites a second, and another program's writes to it add turns that commit nothing.
So its queue grows without bound once a turn passes about 29 ms.

The lane's transactions grew with d253b01. Since then every intent is followed by the seven statements of `resetSession`, a time limit and a reading of the clock, where a plain row had none of them.
`BenchmarkLane` counts 8 statements for an intent at 3b041d9, and 17 afterwards. Every load gained the seven too. The lane is one connection, and at 3,000 intents a second it is busy for most of
the time, so a little more work for each intent makes each transaction much longer.

Others are then held up through `repair_queue`: newcomers on the row are refused as `OVERLOADED`, are compensated and begin again, which adds load for everybody.

## Fix

None yet. The reset cannot just be taken out, since a default, a check or a policy could then set the next workflow's tenant. There are three ways, from the smallest:

1. Skip the reset and the clock for an intent whose tables have no trigger, rule or policy, and depend on no function but immutable ones of `pg_catalog`. The table's fingerprint must then cover those.
2. Let a repaired intent go first in the lane's next transaction, and end that transaction early.
3. Repair the next workflow in the row's queue against the pending intent's value, and let it follow in the lane. The database checks every get anyway. Only this one removes the limit, and it changes I25.

## Tests

`TestAPlainIntentCostsFewStatements` is expected to fail. It shows the extra statements, and not the backlog. That takes `sluice bench workloads/postgres.toml` on an idle machine.

## Cost

None.
