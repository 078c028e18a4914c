# At Tidewater's load on PostgreSQL, waits reached seconds

## How it showed

In eight runs of `workloads/postgres.toml` the p99 of the added wait was 3 to 32 s, against 47 to 68 ms at 3b041d9. In the one quiet run only `ship-split` waited long.

## Cause

`ship-split` reads a popular row and overwrites it, so such workflows take turns. The top manifest is offered 34 a second, and the workers' logs showed that a turn takes 11 ms, as it did at 3b041d9.
But about one turn in a hundred took 0.3 to 3 s, which is the time of a request to the ledger.

Two in a hundred of those workflows give up by themselves, and such a decline is validated. It is stale like the others, so its repair claims the manifest.
It has also charged an account, so since db10f78 its gateway asked the ledger again before it sealed, with that claim in hand. Everybody else waited for the ledger.

## Fix

From protocol level 3 the decider checks a decline first. If it finds the run valid, the log drops the attempt's claims on everything but its accounts. The gateway then asks the ledgers, and seals the accounts alone.
If another program's entry shows between the two seals, [the ledgers go first after all](decline-between-two-seals.md). See `txn/decline.go`.

### An earlier attempt

The first suspect was d253b01, which resets the session after every intent. Mending that took the lane from 17.3 statements for an intent to 7.7, and left the p99 at 3.6 to 5.2 s. It was kept.
The thread settings of before 06f16b6 did not end the backlog either, and were not.

The reset cannot just be taken out, since a default, a check or a policy could then set the next workflow's tenant. It is now skipped, with the check of deferred constraints, for an intent that uses only *plain* tables.
Those have no trigger, foreign key, rule, policy, partition, sequence or type of the user's, and their expressions use only PostgreSQL's own immutable functions and `now()`. See `pgdriver/plain.go`.
The table's fingerprint covers all of that, so a transaction that took a changed table for plain is rolled back.

## At full load

**That fix did not hold the load reliably.** These are all the runs of `postgres.toml` between it and [the second](#a-backlog-that-did-not-drain), on one 32-core machine that also ran the workers, the stubs and the database.
No run that was checked had a violation. Times are in milliseconds.

| commit | seed | length | added wait, median | p99 | failed |
| --- | --- | --- | --- | --- | --- |
| 06b58953 | 2172784107 | 40 s | 37.7 | 189 | 0 |
| 85a07953 | 1671473725 | 120 s | 10,802 | over 1% failed | 9,968 of 298,886, nearly all as `OVERLOADED` |
| 85a07953 | 4212468360 | 40 s | 1,842 | 19,631 | 0 |

Tests used about three cores during a part of the second run. In the last two runs the cluster fell to about 2,200 commits a second within 20 s, and refused thousands of attempts.
Nine more runs, at commits before and after 85a07953, were stopped after 20 to 25 s, and each was still committing about 2,900 a second. One more at 85a07953 was stopped after a few seconds.

## A backlog that did not drain

The lane catches up by taking more intents in each transaction. Since [neighbour-refuses](neighbour-refuses.md), every refusal that followed an acceptance ended its transaction.
The workload's refusals rise to 1% as its bins fill, so in a backlog a transaction took about 45 intents and not 60, and each refused one was applied twice.
Since d253b01 every rollback and every load also reset its session, which took more of the lane's time and more than doubled the CPU time of a load.

That left the lane's ceiling barely above the load, so one stall kept its queue full for over `repair_queue`. New seals were then refused, and their second attempts took CPU from the lane, whose ceiling fell below the load.
And while the lane is full, a popular row gets 2 to 9 overwrites a second where it needs 34, since each waits for all of the lane's 256 intents.

- A refusal now ends its transaction only if the shared clock could have caused it. On a plain table that takes a check which reads the clock, or a constraint or an index on a column that may hold the time.
- A transaction whose intents are all plain does not reset its session after a rollback. The fingerprint still covers a table that has stopped being plain.
- A load that runs none of the user's code is rolled back, which is as safe as a reset and costs less.

Nine cores cannot carry the whole workload. So it was run without its ledger, carrier and mail, with a quarter of its orders and workers, and with bins that start nearly full, so that 1.4% of the workflows were refused.
The rate was 2,300 a second, and PostgreSQL was stopped for 1 s in the thirteenth second. These are single runs on a busy machine.

| | commits a second from 15 to 20 s, 25 s and 30 s | attempts aborted by 30 s | added wait, median | p99 |
| --- | --- | --- | --- | --- |
| before | 1,608, 1,938, 1,326 | 21,060 | 2,676 ms | 14,423 ms |
| after | 2,917, 2,281, 2,249 | 3,181, of which about 2,000 are the workload's own | 28 ms | 2,284 ms |

`BenchmarkLane` with batches of 60 had fallen a third below 3b041d9, and is now 9 to 16% below it. At 2,800 a second with no stall, which is about what nine cores can carry, the p99 of the cut-down workload was 1.9, 3.0 and 8.1 s in three runs.
It was 0.1, 0.5 and 5.3 s at 3b041d9, and 14 s in one run before this fix. The whole workload at 1,200 a second also drained after a stall of 1 s.

The whole workload was then run three times at c27849e4, for 120 s each on an idle machine of 32 cores. No other whole run has been made since this fix, and none of these had a violation.

| seed | workflows | added wait, median | p99 |
| --- | --- | --- | --- |
| 1203158814 | 359,665 | 21.7 ms | 49.3 ms |
| 912191931 | 360,344 | 20.2 ms | 51.1 ms |
| 2051648677 | 359,458 | 21.2 ms | 45.5 ms |

## Tests

`TestADeclineKeepsNoClaimOnARecordWhileItsLedgerAnswers` shows the cause, and `TestADeclineThatItsDeciderAcceptsIsRepairedIfItsBalanceHasChanged` that the ledger's answer still counts.
`TestPostgresBacklog` runs the workload at full load. It measures a wait on a whole idle machine, so it belongs to `make test-full-load`, and not to CI.

`TestAPlainIntentCostsFewStatements` counts the lane's statements, and `TestATableThatStopsBeingPlain` gives a table code while the lane runs. `TestRefusalsDoNotCutABacklogIntoShortTransactions` and `TestPlainWorkCostsNoReset` show the second fix.
The script `row_queue_holds_up_nobody_else` pins the rule for bystanders.

## Cost

Such a decline takes one more command in the log, and there are two new fields in the protocol. A new check, default or statistics object on a table makes one of the lane's transactions start again.
Most loads now count as rollbacks in `pg_stat_database`. Where a table is not plain, or has a constraint or an index on a time, a refusal still ends its transaction.

## The attempt to break it

`TestATableThatStopsBeingPlain` was given six more ways to make a table run code while the lane runs: an array of a domain, a domain's default, an inherited check, a query in a default,
an operator class and a trigger's condition. No setting or lock reached the next workflow. By reading, every other way out of a transaction resets or closes the session.
An operator or a cast that a user has defined between PostgreSQL's own types was not seen, which is [users-overloads](users-overloads.md).

A tester ran 2,457 declines and 728 commits, with another writer and nine faults, and found no wrong decline. A reviewer found [decline-between-two-seals](decline-between-two-seals.md).

On a real cluster, 300 workflows were sent in bursts of 30, a third of them breaking a check, while the table gained a unique time, an exclusion constraint, a generated unique time, and a trigger that sets a setting and takes an advisory lock. The right number was refused each time and no setting or lock was left, and about 1,000 more refusals under load and faults changed nothing; the full load and its p99 were not run.

## Who found it

A reviewer of delivery found it at 1ecd375.
