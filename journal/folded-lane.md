# The folded lane: judge a batch in the driver, and write each row once

## The problem

The lane sent about seven statements for each intent, in a savepoint of its own. A batch stopped at 60 intents, and each stale or refused one cost further round trips.
A prototype's race gave that lane 5,580 intents a second on loopback, and 2,470 at 2 ms, which is below the load. `postgres.toml` collapsed at `--rtt 2ms`, and at `--scale 1.5`.

## The options

These are the prototype's figures, in intents a second, with `fsync` on, 1% stale and 0.9% refused.

| | loopback | 2 ms | server µs each |
| --- | --- | --- | --- |
| roofline: one `UPDATE ... FROM unnest`, with no guard | 26,300 | | 32 |
| a pipeline of guarded statements | 5,580 | 2,470 | 127 |
| four such lanes | 16,100 | 6,320 | 147 |
| one statement for the batch, bisecting on failure | 6,870 | 1,310 | 107 |
| a PL/pgSQL procedure | 10,600 | 9,030 | 82 |
| **folded**, in batches of 256 | 20,500 | 15,100 | 41 |

Bisecting is also wrong. It checks only a row's last value, and so missed an add that broke a `CHECK` and was mended later, in 29 of 18,660 verdicts.
Parallel lanes scale, but did not shorten the wait.

## What the prototype lacked

It had one table, one integer column, and no inserts, deletes or absent rows.

- **Types.** The driver converts nothing. A *probe* has the server build a version of a row without storing it, and returns that version's JSON and the first check that it breaks.
  So 1.5 becomes 1.50, and a later intent of the batch sees 1.50. A value that the type refuses raises an error, and the batch is applied one by one.
- **Indexes.** An index can refuse a version too, by an expression that fails or an entry that is too long. To rule out indexed columns would have lost every counter with a partial index. The probe evaluates those entries instead.
- **Inserts.** One statement inserts a table's rows, and PostgreSQL's own triggers check their keys and lock their parents. Only the order could hide something. Deletes come last, so an insert meets every row that it should.
  Parents come first, and a fold ends before a parent that an earlier child may name. An insert and a delete of one row never cancel.
- **Absent rows** are looked for again after the writes, as the stepper does.
- **One difference is left.** If an intent's insert breaks a key and a later step of it fails too, a fold reports the later failure. Neither way commits it.

The *forecast* is the judge itself, run on assumed rows. A second planner would have had to repeat every rule above. If the server can test all its assumptions, a batch of up to 40 commits in one round trip.
The savepoint around that test is released before the writes. A subtransaction that updates a row which its parent has locked would make a multixact.

## Locks

The prototype always skipped locked rows. But most intents of a batch add to one account, so another program's lock of a millisecond would send them all back to their gateways.
A fold waits for 20 ms, as the lane always did, and skips only after that has failed.

A *waiter* then queues for the row in its own session, and lends its transaction to the lane. In the prototype the lane still had the intent. Here it has gone back to a gateway, whose probe would take the waiter for the other program.
So the waiter announces itself with an advisory lock. The design also took every folded step to be blind to `now()`. An insert's default is not, so such an intent takes [a turn in the lane](bugs/busy-row-starves.md).

## Several databases

One judge sees the rows of all, so a batch takes four round trips: lock and read, write and prepare, commit, and commit the prepared. A version that no forecast had is tested beside the writes, and if it fails the fold is made again.
Once a row has had a refusal, its versions get a round trip of their own instead.

At first a joint rehearsal, which checks a decline, was left to the other path as a rare case. A trace showed that each one also took the intents before it that way, and then a transaction of its own.
At the rates of `real-day.toml` that is several times a second. A fold holds all its locks at once, which is just what a rehearsal needs, so it now folds.

## What each change gained

Intents a second in `BenchmarkLane` and `BenchmarkJointLane`, with 3% stale, `fsync` on and no added round trip. Each is one run, on four cores of a busy machine.

| batch | 1 | 10 | 25 | 60 | 256 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| one database, the old pipeline | 932 | 3,663 | | 6,834 | | |
| one database, folded | 1,174 | 7,084 | | 12,780 | 16,044 | 14,443 |
| two, with two inserts each, unfolded | 216 | | 1,645 | | | |
| two, folded | 415 | | 5,421 | | 7,972 | |

- A batch of 10 took 1.3 round trips instead of 3.6, and one of 60 took 2.1 instead of 7.
- A fingerprint with only what a fold relies on cut about 0.5 ms to 0.15 ms, for each table and transaction. The second row is from before that.
- Letting the planner flatten the probe's subqueries gained nothing: 6.5 ms for 512 rows either way.

That is 61% of the roofline, and below the prototype, which wrote by `ctid` and knew only integers. A row costs the server about 12 µs to lock and read, 7 to update, and 15 to insert under a foreign key.
Its profile is flat, and led by the index. The driver adds 35 µs for a joint intent.

## What binds now

Single runs of 45 to 60 s on 32 cores, from before loads were batched and rehearsals folded:

| | median | p99 | |
| --- | --- | --- | --- |
| `real-day.toml`, twice | | | collapsed to about 1,200 a second, and was stopped |
| the same, `--scale 0.6` | 121 ms | 4.3 s | none failed. `ship`'s p99 was 260 ms |
| `postgres.toml --scale 1.5` | 4.4 s | 40 s | 3,600 a second, and 23 failed |
| `postgres.toml --rtt 2ms` | 110 ms | 6.2 s | `ship`'s p99 was 158 ms, but 17 failed on the popular manifests |

A workflow of `real-day.toml` cost about 11 ms of CPU, so its full rate needs more than the machine has. Gateways took 3.0 ms, workers 2.1, replicas 1.7, the lab's proxies 1.7, and both databases 1.6.

CPU was taken for the only limit, and rehearsals for the cause of the popular rows' queues. Single runs of 38 to 45 s after both changes bore out neither. None failed, but the host was busy in those with a star.

| | median | p99 | `ship`'s p99 | `ship-hot`'s median |
| --- | --- | --- | --- | --- |
| `real-day.toml --scale 0.8` | 132 ms | 13.6 s | 260 ms | 4.7 s |
| the same, `--scale 0.6` * | 119 ms | 7.0 s | 223 ms | 3.1 s |
| `postgres.toml --rtt 2ms` *, with fewer threads in the lab's workers | 148 ms | 19 s | 256 ms | 3.2 s |

Most workflows keep up, but the queues of the top manifest and of the hot row grow throughout. At 0.6 that manifest needs a turn of under 49 ms, and a lightly loaded cluster gives it about 16.
Where a loaded turn spends its time has not been measured, and is the next thing to find out.

## Tests

`TestFoldsAgreeWithTheStepper` draws three tables from twenty types, with checks, indexes and foreign keys. It compares each verdict whole, and all stored rows, with a database that applies one intent at a time.
Its first run compared the old pipeline too, and found that one reporting a row which the intent had put and then deleted.

Every older check that can fold now runs a second time with folding off. Three pin what only the other path does, and run only that way, with their assertions unchanged:
`TestRefusalsDoNotCutABacklogIntoShortTransactions`, `TestALockAbortsNobodyWithoutTheCanceller` and `TestASlowLaneNamesTheOldSnapshot`.

`TestADatabaseGoesDownInTheMiddleOfACommit` cut the coordinator off at the participant's `PREPARE`, and expected the status to show that transaction. A fold's coordinator is still writing then, so the participant may rightly be rolled back.
That moment is still tested, without that one expectation. A new case cuts the coordinator off at its `COMMIT`, and has all of them.

## The attempt to break it

A reader who wrote none of the lane looked for ways in which one table bears on another without a trigger. Each of these gave a wrong answer, and has a test that failed before its fix.

| what | the wrong answer | the rule now |
| --- | --- | --- |
| a row policy that reads another table | one intent took a right away and a later one gave it back. A script accepted a read between them, since the row had kept its version | a script makes every read of a table with row security |
| the same, in a rehearsal | it left out the run's grant, and found no row | it keeps all writes if its record has row security |
| `ON UPDATE CASCADE` from a column outside the key | a rehearsal left out the parent's update, with a logger or with no trigger | such a write counts as running the user's code |
| two tables that share a sequence, or `clock_timestamp()` | a debit, a credit and a debit were numbered 1, 3, 2, since a fold inserted table by table | they are written step by step, as for a logger |
| a schema called `old` | `old.total()` passed for a field, so a trigger that reads tables folded | no logger folds beside such a schema |
| another program deletes a row and inserts it again | a locking read that waited found neither version. An add became an insert, and a `CHECK` refused it. The stepper did so too | a read that sees a row and does not get it is made again |

The last costs a second look in the index for each absent row, and the first a statement for each read under a policy. Neither cost was measured.

What held:

- `TestApplicationsGetWhatEachWorkflowWouldAlone` is new. It gives whole batches to a lane that picks its own path, over partitions, inheritance, domains, citext, deferred keys, cascades and eight kinds of trigger, with migrations between batches.
  It found the shared sequence in 9 of 48 fresh seeds, and no other fault. After the last fix, 42 fresh seeds passed.
- Batches ran for 20 s beside two writers that held locks, and five schema changes a second, among them `VACUUM FULL` and a change of type. That was on a plain table, one with a logger, and one that sets its time, before the fixes and after.
  Of 81,000 intents, no balance differed from its entries, and every audit chain was whole.
- `audited.toml` ran with few keys and one crowded manifest, on one database and on two, while a gateway, the inventory and the leader were killed and a gateway was paused. 10,890 workflows had no violation. That was before the last fix.
  On three cores the manifest's workflows had a p99 of 39 s with one database, and 12 s with two. Why one was slower is not known.
