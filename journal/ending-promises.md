# How a promise ends

## The problem

Models that tested 0.5.0 from outside found 41 bugs around [prepared promises](prepared-promises.md), and most needed no fault. A workflow committed on "ordered 500, charged 0". A replay made a charge, stopped, and told the operator to make it again.
A design mapped each to one of eight rules. This page has the six that say how a promise ends. Rules B and C say what it locks.

## Which half goes first

The design was made without [late writes first](late-writes-first.md), which had been built meanwhile. It weighed three options, each with a trial patch or a count, and advised the first.

| option | an order that also updates its customer, 60 on one popular row | `shared-orders.toml` | what else |
| --- | --- | --- | --- |
| early first, and nothing late if only the writes can lock what was read | 35.5 s late | 1.5 a second | The least to prove: one order, and no look at parents |
| never mix early and late writes | one call at a time for every order | | Its fallback |
| late first for all | 0.8 s late | | The trial waited for its own promise, showed a half to a snapshot, and lost an order to a dump |
| **early first, and late first where only the writes can lock what was read** | **0.5 s late** | **100 a second** | Kept |

To delete the second order would have been simpler to prove, and sixty times slower for a common kind of order. The design's three hazards of it each have a fix and a test by now: the look at parents, its markers, and two entries in the tail.
And rule 2 serves both orders with no case of its own. So it stays. It waits for level 7, since replicas of 0.5.0 give a promise one apply.
To make nothing late at level 6 would be safe, but would cut such a shop to 1.5 a second in the middle of its upgrade. So level 6 keeps its own rule, with its bug.

It costs two things that early first would not have. A command that locks `sluice_verdicts` behind such a promise is cancelled. And a replay can make all of a promise in its first apply, while the second still lists the early writes until the replay reaches it.

## The rules

**1. A reader looks for markers last, in its own transaction.**

| option | verdict |
| --- | --- |
| every marker stops every reader | The design's first trial. A workflow on a note waited 9.6 s behind another's blocked take |
| each marker lists all the tables that its transaction wrote | Its second: 0.1 s. But a plain put to `orders` would stop the readers of all other orders, whom the log's locks already keep from that row |
| **it lists them only if its writes have run code** | Chosen. Snapshots and SQL heed every marker |
| cut each batch between readers and early commits | Two relays could cut at different places. A batch that has both looks once more after its commits instead |
| look before every transaction too | A round trip for each batch of any cluster that has a deciding tool. A lane looks first only for a report, or while it has lately seen a marker |

**2. A promise whose prepared writes are gone is an ordinary intent.** Preparing it again needed a stage, a name that was used twice, a second look at parents, and a path of its own in a replay. Three bugs came from those.
The lane now makes the steps, with the receipt, whose key keeps a paused relay out. The stage `REMAKING` stays only for relays of 0.5.0, and a new relay takes it for a plain preparation.

The design had a replay roll back even a prepared transaction that the database still has. That gives up exact writes, with their serial ids, for `--inexact`. So a replay commits those, and if the late writes then fail, the reason lists only them.

**3. A preparation or a takeover ends with one ordinary commit.** A PREPARE that somebody else has sent proves nothing of standbys, floors or slots. To rank promises by the time of their PREPARE would waste fewer near the limit, but that time is taken before others can see the transaction.

**A. Follow real blockers.** A late write can wait for a parent row, a trigger's table or another promise's program, so no list of tables finds every deadlock. After half a second, one session of the pool rehearses the apply, and lets it wait for 100 ms.

| option | verdict |
| --- | --- |
| add the parents to the list of tables | The next case would be a trigger's table, or a ring through two promises |
| cancel every process on the path that waits for any prepared transaction | The design's. It also cancels one that waits for a call which is simply out, and the bystanders that a migration waits for |
| **cancel only the nearest that wait for a promise whose apply has begun** | Chosen. The claims say which those are, whichever lane has them |

At first it took the nearest of those that had waited for `deadlock_timeout`. Under a crowded test that was a bystander, which had begun to wait before the migration. Now the nearest is chosen first, and then given its time.

**D. Ending needs only a name.** It needs no tool, no table and only membership in the owner's role. The design would also refuse a file that drops an open promise's tool. That is needless once the apply does not use it.

**E. Receipts say what is missing.** The design has `done` commit what is still prepared. But in a stopped lane nobody knows what the operator was shown, and one who has made all the writes would get them twice.
So `done` is refused while writes are prepared, and the reason names the statement to run. An apply that is parked has mostly committed or rolled back its own by then.

`release_after` stays a timer that asks the log whose calls are out, and then does what `sluice release` does.

## What it costs

On PostgreSQL 18 and four shared cores, with calls of 0.5 s:

| | before | after |
| --- | --- | --- |
| 400 ordinary orders on one row, 33 a second, beside 400 workflows on notes | done 0.7 s after the last began | 0.7 s |
| a workflow on a note, while an order's take is blocked for 8 s | 0.1 s | 0.1 s |

A prepared promise makes one more commit and one more look in each database. While a late write is blocked or parked, SQL and the users of that promise's tables wait, and so do new promises with SQL.

`refusing-carrier.toml` overloaded that host both before and after, with 40,120 and 40,640 commits in its first minute. So what the rules add to its median wait has not been measured.

Six promises that 0.5.0 or a mixed cluster had prepared were kept open through a rolling upgrade, and two were released meanwhile. Each ended once, before or after `upgrade finish`.

## An attempt to break it

Another model drew bookings at random over one and two databases: early and late writes, statements, triggers, SQL reads, absent rows and checks, with a carrier that refused 15%.
Audits and readers of a trigger's total ran beside them. So did, in some loads, a program that closed customers during their calls, and one that saved `held = 0`.

| load | bookings | result |
| --- | --- | --- |
| no fault | 111 | The books agreed with the carrier, no reader saw a half, and nothing stayed prepared or held |
| a killed gateway, paused ones, two crashes of one database and a failover of the other | 337 | Likewise |
| `sluice release` and killed gateways and replicas, on PostgreSQL 15 | 231 | Likewise |
| `sluice release` and pauses, beside the rival | 325 | Likewise. One was rightly parked, with none of its writes made, since its customer was closed after the release |
| three failovers that lost commits, each with its replay, and one with releases | 498 | Likewise. One commit over both databases was parked in doubt, and given up |
| migrations, drains and locks on two tables, in two loads | 795 | Likewise. Those that deadlocked with a late write were cancelled within 2 s |
| a rolling upgrade of three replicas and two gateways from 0.5.0, with ten or more calls kept open | 180 | Likewise. The SQL for the guard waited until the open calls had ended |
| that with the old guard, and a release after `upgrade finish` | 143 | Likewise |

One earlier load with migrations hung. Its rival held a row while it waited, in a second session, for the migration, which is most likely why: with a time-out there it did not recur.

It found no bug in these rules. It did not try a restored dump, or `done`.
