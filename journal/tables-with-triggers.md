# Tables with triggers: scripts, and loggers that fold

## The problem

With a foreign key and an audit trigger, and a round trip of 1 ms, the lane decided under 1,000 intents a second. `workloads/audited.toml` needs 3,000.
An intent cost 21 statements, of which 15 reset the session and kept its savepoint. A transaction took only 16 intents, since each trigger was allowed a subtransaction. And every refusal ended its transaction.

## What was tried

`BenchmarkAudited` has that workload's intents, with 2% stale and 1% refused. These ran on three cores of a busy machine, once each, at 1 ms. The rows add up.

| | ceiling, intents a second | median wait at 3,000 a second | statements an intent | intents a transaction at the ceiling |
| --- | --- | --- | --- | --- |
| the guarded pipeline of 0.2.0 | 1,050 | over its ceiling | 21 | 16 |
| scripts, with the resets left out and savepoints shared | 2,450 | over its ceiling | 4.4 | 73 |
| and a broken `CHECK` ends no transaction, the forecast is read beside `BEGIN`, and the settings are not asked for again | 3,570 | 33 ms | 3.7 | 250 |
| loggers fold | 7,380 | 6 ms | 0.13 | 250 |

The three changes of the third row were not measured apart. On 32 idle cores, in three alternating runs, the pipeline's ceiling was 1,020, 963 and 984, and that of scripts 3,095, 2,556 and 3,101. On loopback it was 1,726 to 1,976, and 3,608 to 4,980.

The roofline is the server's work for 2.3 rows: 11 µs to find each, and 25 µs to update it and run its trigger. That is 12,000 intents a second on one connection, and the fold reaches 60% of it. The driver's own work and two round trips take the rest, since nothing overlaps them.

### A procedure in the server was not built

The design had one PL/pgSQL call apply 60 intents, and its prototype decided 7,590 a second on an idle machine where the pipeline did 2,340. It returned no rows, and watched neither settings nor notifications.
It needs a function for each table and set of columns, or else plans every statement anew. A role may not be allowed to make those, and temporary ones cannot be prepared. It would also have been a third copy of the steps' meaning.

### A script is the stepper, run against a forecast

The pipeline had rules of its own, and differed from the stepper in corners: it accepted a write that an `AFTER` trigger undid, and reported no row of a table with triggers.
A script has none. It is what the stepper asks for when it is given forecast answers, and the stepper is run again where the true answers differ.

- **A read is proven by a version.** The stepper reads each row about four times. If a row has one `ctid` at two moments, it had it between them. So the first write names the version that was read ahead, and one statement at the end reads the rest.
- **A table whose rows change behind a script is restless** for 256 intents, in which every read is made. Otherwise a trigger that rolls lines up into their order would fail every script.
- **The text of the database's code says what can be left out:** resets, the check of deferred constraints, and the allowance for exception blocks. The same lets an audit trigger read `current_setting` without going stepwise.
- **A row that has refused a write is proven before the next,** since an error skips the proofs that follow it. Without that, 50 refusals in a row took 618 statements.

That last rule had a bug, which the 24 fixed seeds missed and a fresh one found. An intent that was taken back out of a script took the proofs of its predecessors with it, so a trigger's change to their rows went unseen.

We guessed that a script would be enough, and it was not. The server spent about 130 µs on an intent and the driver 57, one after the other. On 32 cores `audited.toml` collapsed in three runs of three, at 1,100 to 2,100 commits a second.
We also began to prove rows by their addresses alone, which spares the index. But a script cannot know the addresses that its own writes will make.

### A trigger that only logs can fold

Most of a script's cost is there because a trigger may read or change anything. The commonest trigger does neither. If its text has only `INSERT … VALUES` and a short list of words, then it cannot tell when it is run, but only in what order.
So the [fold](folded-lane.md) judges as before, and writes each step's version in order, with consecutive writes to different rows in one statement.
The list is of what is harmless, so any other trigger gets a script. Netting a row's writes was never an option, since the trail must have every one.

Its first version let a later intent's delete hide an earlier one's duplicate from a deferred key. The random test had no such key, and a reading of the code found it.
An intent that would fail twice, first in its log and then at a later step, gets the later verdict in a fold. The same is true of a fold's foreign keys.

A rehearsal, too, leaves out the writes that only a logger sees, and no longer costs the lane its description of the table. With three bins that refuse most of 500 workflows a second, on three cores,
the median wait went from 14 and 32 s to 3.6 s. The same table with no trigger had 3.8 s.

With loggers, `audited.toml --scale 0.06 --for 35s` had a p99 of 103 ms on three cores, and no violation.
**At its full rate it misses its p99 of 200 ms.** One short run on 32 cores kept 2,890 commits a second with none failed, and had a median of 113 ms and a p99 of 17 s. That of `ship` was 182 ms.
The queues of the two most popular rows grow, as they do without triggers whenever there is a round trip. Why their turns are so long under load is not known.

## Loads

Two loads of a table are in flight, and the keys that come meanwhile leave as one. A third leaves after 20 ms all the same, or two dead connections would hold up the whole table.

| `BenchmarkLoad` on loopback, µs a load, one run | 1 caller | 8 | 64 |
| --- | --- | --- | --- |
| each alone | 139 | 32 | 31 |
| together | 168 | 30 | 7 |

A lone load is slower, by a goroutine and an array. A key that the server refuses fails its whole statement, so each of those keys is then loaded alone.

## The attempt to break it

A version does not prove that a policy still shows its row, and `old.total()` is no field. See [the folded lane](folded-lane.md#the-attempt-to-break-it).

## What is left

- **A trigger that is no logger** has a ceiling of about 3,000 intents a second at 1 ms. That includes one which sets `updated_at`, and one which logs `current_setting`. Sending a script while it is still being made would save up to a quarter.
- **One exception block in any function** still limits a script's transaction to about 20 intents, and so does any code that needs a reset.
- **[Some sound puts are still refused](sdk-contract.md#a-triggers-change-was-lost).** A put does not say whether its run built on the value that a trigger has changed, and a script knows no more than the stepper did.

## Tests that changed

| test | change |
| --- | --- |
| "a transaction stays within 64 subtransactions" | It required exactly 60 and 30 intents in a transaction. It now counts the subtransactions that have written rows, and allows 60 |
| `TestASlowLaneNamesTheOldSnapshot` | A backlog of 100 now fits in one transaction, and uses few ids. It has 300, and uses up 2,000 ids first |
| "a locked row stalls the lane once" | It allowed one session to wait for the lock, and failed when it caught a fold's waiter beside the probe. It now allows one of each |
| `TestLoggersSeeTheSameInAFold` | A fresh seed differed only in the order of one cascade's deletes, which PostgreSQL does not define and no fold makes. Those alone are now sorted, and the seed is pinned |
