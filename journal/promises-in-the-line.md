# Promises in the line

## The problem

`refusing-carrier.toml` must hold 3,000 workflows a second with a p99 of 300 ms, and had never been run at that rate. On 32 cores it held 1,800 with a p99 of 185, and no more than 2,400.
The ordinary shop of `admitted/oracle.py` must hold 100 a second, and made about 55.

## Late writes

Every payment credits one revenue row, so the ledger's turns are serial. At 3,000 a second a workflow may take 333 µs of them, and about 260 if queues are to stay short.
`BenchmarkPromisedPayments` took 260 µs for both passes. Samples of `pg_stat_activity` divided that:

| work | share | needs the turn |
| --- | --- | --- |
| probes | 23% | only of shared rows |
| four entries in the guard | 23% | no |
| the rehearsal of two inserts | 11% | no |
| those inserts | 11% | no |
| pins and held units | 14% | yes |
| the rest | 18% | yes |

A follower did nothing early if it had a pass. It now makes the entries and the rehearsals, and an apply's inserts. The first two need no bet, since a promise that its turn does not accept just has its entries deleted.

| change | gain |
| --- | --- |
| a held row may be a counter, and its adds need no JSON | 261 and 282 µs became 256 and 256, which is near the noise |
| **early work for passes** | On 32 cores its parent made 2,400 a second in one run, with a backlog. With it three runs held 3,000: a median of 165, 171 and 181 ms, and **a p99 of 254, 249 and 257** |
| one entry for each promise, with its rows in an array | Not built. It needs a new guard, and those entries are now outside the turn |
| a follower that takes further passes while it waits | Not built. It might save most of a turn for each pass |

Those runs took 42 s, of which 20 were the warm-up, where the file says 120. The leader's applying thread was 60% busy.

## The ordinary shop

| change | gain |
| --- | --- |
| Passes fold beside loggers, and a trigger that only sets `updated_at` counts as one. The fold rehearses every write that a logger would see, and the end of each hold | At 100 a second on four crowded cores, the median fell from 4.7 s to 2.3. On 32 cores a heavier shop then had 82 ms at 60 a second, with a p99 of 452, and still 2.2 s at 100 |
| A preparation no longer counts as a slow intent | Not timed on quiet cores. In `shared-orders.toml`, 196 of 408 preparations had been turned away, and then none of 2,933 |

The first was our guess at the limit, and was only a part of it. The databases stayed idle. A preparation takes about ten round trips, so beside a fold it looked slow, and was rationed to a quarter of a lane that it does not use.
We found that only by printing each preparation's verdict.

**With its agents in one interpreter, the shop still missed 100 a second at 300 ms.** At a7d45e59, three runs of `oracle.py --control --rate 100 --seconds 60` on 32 quiet cores had no violation, and used about six cores.
Their median and p99 were 97 and 1,112 ms, 1,969 and 9,510, and 4,065 and 8,471. [With four processes it meets the aim](prepared-promises.md#the-ordinary-shop-on-32-cores). Four cores had shown only this:

| finding | figure |
| --- | --- |
| CPU for a booking | 50 to 65 ms, of which PostgreSQL has 31 to 43, Sluice 14 to 18, and Python 5 to 8 |
| A backlog gathers before the call | 6 s there, against 0.2 s after it |
| One interpreter ran all the agents and the carrier | It would be 50 to 80% busy at 100 a second. `--processes 4` now spreads the agents |
| A preparation is a delivery, so the database's `concurrency` bounds those in flight | 16 in the whole cluster by default, which its irreversible statements share. At 100 a second, 64 gained nothing |
| A new session plans each check of the catalog six times | Planning was over 40% of the statements' time in a backlog, which itself opens sessions. Generic plans for those checks have not been tried |
| Two bookings of one customer take turns, since the account is early | By arithmetic that is 1.7% of them, which alone puts the p99 near 230 ms if the median is 70 |

Most of what a preparation costs the server, about 8 ms, is checks of the catalog that the lane makes once for a whole batch.

## The oracle

It now has a minimum above the floor, pinned rows that another program deletes, programs that lock what a booking reads and then count its late writes, and bookings that overwrite a row which they have read.
Reports and snapshots run all the time, migrations come twice as often, and a hang is a verdict. In its first run it found [a wrong snapshot](late-writes-first.md#reports).

Beside kills of gateways and replicas, two crashes and two failovers it found no violation on PostgreSQL 15 or 18, in 140 and 116 bookings. Each of these ran once, with `--calm` on 15:

| break | the oracle finds |
| --- | --- |
| a credit pins no row, a minimum is not held, or the guard passes every migration | parked workflows, and orders that differ from the bookings |
| no read is locked, read locks end first, or late writes go last | a locked row whose late writes are missing |
| a report ignores markers, or a sweep ends open promises | a report that is off |
| applies never keep quiet | nothing, since at 15 a second there are gaps enough. `TestReportsBesideHalves` has that rule |

`go run ./internal/lab/mutants -oracle` now tries nine breaks under the faults, and one that passes again without them. It ran once on each version, two at a time on four crowded cores. The sound build passed under faults on both.
Without faults it passed on 15. On 18 its reports starved, while the simulator's tests shared those cores.

| break | PostgreSQL 15 | 18, only under faults |
| --- | --- | --- |
| no units are held, a sweep ends open promises, or a promise is only rehearsed | found under faults | found |
| no read is locked | found only without faults | found |
| read locks end first | found under faults | passes |
| a credit pins no row, or a report ignores markers | found only without faults | passes |
| a minimum is not held, or late writes go last | not found. Reports starved, as they did once with nothing broken | passes |

So under faults it is a weak judge on such a host, where only 40 to 150 of its 450 bookings are made. Go tests have these rules too.
