# A promise is a prepared transaction, unless its writes are late

## The problem

A shop that already existed could put only its stock table beside a carrier that may refuse. [Promises](promises.md) refused a serial id with child rows, a deferred trigger and any SQL that writes. Orders and money became a saga with four hand-written undos.

[The guard](kept-promises.md) harmed the shop's own jobs. A bulk update at REPEATABLE READ went from 0.06 s to over 60. `TRUNCATE` and dropping a partition failed with no promise open, because of the pins' foreign keys. Beside 180 partitions, `CREATE TEMP TABLE` took 150 ms.

Both have one cause. A late write must be proved unable to fail, and a read must be kept by triggers, since no transaction is open during the call. PostgreSQL already has the tool for both, which is an open transaction.

## The options

A prototype ran these on PostgreSQL 18 and eight shared cores, with two durable servers and no log, in the shape of `refusing-carrier.toml`.

| form | commits a second | median and p99 wait, ms | multixact members for each |
| --- | --- | --- | --- |
| all late, with no guard | 2,847 of 2,850 | 21, 32 | 0 |
| only adds are late | 866 | a backlog | 568 |
| adds and plain inserts are late | 2,838 to 2,854, at three times the CPU | 28 to 39, 45 to 68 | 0 |
| an ordinary shop, offered 100 | 95 | 20, 29 | 229 |
| offered 300 | 275 | 292, 923 | 339 |
| offered 600 | 462 | a backlog | 495 |

A call in doubt stops vacuum. With 100,000 dead versions of a busy row the benchmark fell to 1,200, or to nothing if the revenue had them too, while the shop kept up at 100 a second.
So **both forms stay.** The prepared one is the default, since it needs no declaration. A workflow whose writes are all late, and which reads nothing else, has no prepared transaction at all.

Two prepared transactions both passed a trigger's limit of one. `SERIALIZABLE` caught that, but cut the shop from 95 orders a second to 3, and `pg_locks` cannot tell a trigger that balances from one that counts. So such code has its database to itself, unless it says `own_rows`.

## Where the early steps run

| option | verdict |
| --- | --- |
| in the lane's first pass | Not built. Each takes about ten round trips and a sync, and must follow the batch's earlier intents. 100 bookings a second would cut every batch |
| in the relay that sends the call | Not built. A resend could not tell "never prepared" from "prepared, sent and lost" |
| a stage before the lane's pass | Not built. A database that has lost commits would take the promise, whose locks then block the replay, which bars the release |
| **a stage after the lane's pass, as an effect in the outbox** | Chosen. The lane's verdict shows that the database has its history and all earlier intents, and an empty shelf prepares nothing |

The commit is in the lane's request, just before its transaction. So a replay gets it for nothing, and the lane's own files know nothing of it.

**The name follows from the promise.** The prototype had a name for each try, which the verdict would have had to store. With one name, a relay takes over what it finds. That is safe only if no relay rolls back on its own, so every failure to prepare is followed by a release through the log.
The price is that `RETURNING` cannot be quoted: whoever takes over cannot read it.

**The database says what cannot be late.** To ask its catalog at each seal would race with migrations. The first pass already judges that, so its refusal has become "seal again, with this collection early". It costs a wrongly declared table one more pass for each workflow, and nobody a refusal.

## What the model found

The design ended the read locks before the late writes. `READS_END_FIRST` in [the model](../models/prepared.pml) closes the account in between. To end them last makes two deadlocks, and PostgreSQL sees neither, since a prepared transaction waits for nobody.

1. **A program has a late row, and waits for one that the promise has read.** A queued `ALTER` of a table with both is the same. No way of ordering locks avoids it.

   | who gives way | verdict |
   | --- | --- |
   | the read lock | Wrong: the program closes the account, and the order comes after |
   | nobody, by making every write early beside a read | A shop that reads a price gets two bookings a second on each product |
   | **the program** | Chosen, as PostgreSQL would. Its statement is cancelled after `deadlock_timeout` |

   The first version also cancelled a bystander that the migration was waiting behind. Those that hold a late table themselves now go first. A program that holds a row in one database and waits in another cannot be seen.
2. **A promise's writes are gone, its read lock is not, and a migration waits for that.** The writes can then never be made again. An apply that finds them gone now rolls the lock back.

## Half a promise

The design accepted that others see late writes a moment after the rest: under faults, 45% of its audits saw the revenue behind its postings. For Sluice's own snapshots that would be a wrong answer.

To have reports wait in the log would stall every booking for a call, [as it once did](bugs/report-stalls-orders.md). So the early writes include a marker, which the lane's transaction deletes. A snapshot that finds one starts again, and a SQL read is busy.
The delete is an ordinary step on a collection of Sluice's own. That also gives each database a record of the commit, by which a loss is found.

## Pins without foreign keys

A foreign key refuses `TRUNCATE` before any trigger runs, so the keys had to go. What they did for free was to stop a delete whose snapshot is older than the pin.

| option | verdict |
| --- | --- |
| refuse such a delete while any promise is open | Under load a program at REPEATABLE READ could never delete |
| update each credited row in the first pass | It fires the user's audit triggers |
| an entry in the guard for each pin | Exact, but three more inserts into an exclusion index for each booking |
| **an entry only where no units are held** | Chosen. A hold updates its row, so PostgreSQL itself fails the older snapshot, and a newer one sees `held` |

Parents are no longer pinned, since a table that declares nothing must carry nothing. A put that gives its row a new parent is early, unless the promise shares or inserts that parent.

## The event trigger

It compared facts about every guarded object, every partition and every function of the database, before and after each command. It now leaves out partitions, views and other functions, and computes nothing for a command that only makes something.
A command has changed a partition if it has shut that partition's writers out, which `pg_locks` shows.

## The upgrade

A promise of 0.4.0 finishes under a new gateway, since its second pass needs only its pins and entries, and 20 lines that store a row as it was read back. Late promises go on beside the old guard until the level is raised.
One that needs a prepared transaction is turned away at level 5, and may be run again. To serve it would have kept all the guard's code for reads, or needed a stage that old replicas lack.

## What it costs now

All of this ran on four cores of a crowded host, with PostgreSQL 15. Nothing was timed on a quiet machine.

**Late writes.** `BenchmarkPromisedPayments` ran each version in turn, four times.

| version | µs for both passes of a payment |
| --- | --- |
| 0.3.0 | 180, 215, 195, 215 |
| 0.4.0 | 383, 384, 410, 435 |
| with no trigger on each write, and no foreign keys on pins | 249, 291, 270, 294 |
| with owned rows left out of the radix tree, and one held row rehearsed for each table. The gain is within the noise | 245, 226, 291, 272 |

So about two thirds of what the bug fixes cost is back. Samples of `pg_stat_activity` show the rest: the guard's four entries take 23% of the time, and the rehearsal of inserts about 10%.
We kept that rehearsal, since no probe sees a foreign key or an index's limits. One entry for each promise, with its owned rows in an array, might save a tenth more.

**Early writes.** `workloads/extra/shared-orders.toml` overwrites a shared row in each of 100 bookings a second. Two runs of 30 s had a median added wait of 160 and 151 ms, and a p99 of 341 and 1,752.

The oracle's shop has triggers on its stock and two databases. At 15 bookings a second it had a median of 71 ms. **Offered 100 it made about 55, so the aim of a p99 of 300 ms was missed there.**
The databases were mostly waiting for the gateway. A table with triggers takes a round trip for each step of both passes, which is the likely limit. With three such shops on the same cores, 15 a second was already too much.

**Other programs,** beside a guarded table of 180 partitions. Each is the median of eleven.

| ms | no guard | with it |
| --- | --- | --- |
| `CREATE TEMP TABLE` | 1.1 | 2.4 |
| dropping that | 0.4 | 16 |
| `CREATE INDEX` on another table | 1.1 | 9.2 |
| `ALTER` of another table | 0.3 | 15 |

Checking, installing and checking again took 0.9 s. A bulk update at REPEATABLE READ [costs what it does without Sluice](bugs/bulk-write-at-repeatable-read.md).

## The ordinary shop on 32 cores

These are runs of `admitted/oracle.py --control --rate 100` on a quiet host, after [the later changes](promises-in-the-line.md#the-ordinary-shop). The aim is a p99 of 300 ms. None had a violation.

| commit | the agents | seconds | median and p99, ms |
| --- | --- | --- | --- |
| a7d45e59 | share one Python interpreter with the carrier | 60 | 97 and 1,112; 1,969 and 9,510; 4,065 and 8,471 |
| d85b63b7 | have four processes | 40 | **82 and 261; 95 and 299; 85 and 265** |
| the same, with `concurrency = 64` and `connections = 32` | have four processes | 40 | 81 and 256 |

**The aim is met with the default settings, and with no slack.** Wider limits gained nothing that one run can show, so they do not bind at this rate.

The likely cause of the miss is the load generator. Its one interpreter needed 5 to 8 ms for a booking, and it also ran the carrier and the clock, so its own queue counted as added wait.
That is not proved, since two other things changed as well. The runs were shorter, and the search for locked parents, which a quarter of these bookings make, lost most of its round trips.
One interpreter has not been run at the later commit. Nor has a higher rate, or a run that shows whether a backlog drains at 100 a second.

## What the tests found

`admitted/oracle.py` compares both databases with the carrier's list, beside other programs, twelve kills, two crashes and two failovers. It found no violation on PostgreSQL 15 or 18, in 129 and 157 bookings.

**It was a weak judge of mutants** at that size, [and has been sharpened since](promises-in-the-line.md#the-oracle). Each of the ten new ones in `lab/mutants/promises.go` fails a Go test, though two of those tests had to be sharpened first.

| break | the oracle |
| --- | --- |
| a promise is only rehearsed | finds lost orders |
| no units are held, or a pinned row can be deleted | had not ended after 75 s, where a sound run takes 40 |
| the guard passes every migration, or a report sees half a promise | passes, with 6 migrations and 16 reports |
| the separate read lock is missing, a credit has no entry, or a minimum is not held | passes, since nothing in its shop depends on those alone |

An older script showed that [a booked check starved behind read locks](bugs/booked-check-starves-behind-readers.md). The outside trial `shipments` showed that the code for the upgrade turned away every late booking that had searched documents, at any level. Five failures of the simulator were its own database's, which judged a prepared transaction at its commit and had no table locks.

## The attempt to break it

A model that had not written it read the code, and tried four things on real servers. All four failed, and are fixed: [a failover between the early commit and the lane's](bugs/early-writes-commit-on-an-old-primary.md), [two releases that took too much](bugs/release-after-takes-too-much.md), and [a replay behind read locks](bugs/replay-waits-for-ended-read-locks.md).
Each was something done to a prepared transaction beside the lane, and so without the lane's proofs.

A second round found that a promise which read an inheritance parent with SQL, and wrote its child, waited for itself. It now locks each table alone. It also found that a read row which the promise's own statement locks `FOR UPDATE` is free as early as one that it writes. [That is fixed too](bugs/read-row-is-free-before-late-writes.md).

These held on real servers: a statement that sets its role, a deferred trigger that writes a row which was read, and a driver that starts beside an open promise.
These held by reading alone: two services or two collections that share rows are refused, a replay makes one intent at a time, a restore reuses no promise's number, and a receipt is looked for after the list.

## The attempt to break late writes

A model that had not written them found [a wrong value](bugs/own-statement-misses-a-late-add.md) and [three ways to undo a reservation](bugs/late-writes-lose-their-footing.md). All four are fixed.

A pinned row could not be deleted under a key of any of six types. By reading alone, these held too: a first pass locks its rows outside its rehearsal, so none can go before its entry commits.
A participant that has yet to commit keeps the read locks, since the log holds that verdict and no sweep takes the promise for ended. The guard's migration drains before it drops anything.

## What is left

- A call cannot quote an id that a statement has returned.
- A committed statement that deletes a pinned row, or needs held units, no longer has a queue, and can wait for as long as promises keep coming.
