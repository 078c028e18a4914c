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

## Tests

`TestFoldsAgreeWithTheStepper` draws three tables from twenty types, with checks, indexes and foreign keys. It compares each verdict whole, and all stored rows, with a database that applies one intent at a time.
Its first run compared the old pipeline too, and found that one reporting a row which the intent had put and then deleted.

Every older check that can fold now runs a second time with folding off. Three pin what only the other path does, and run only that way, with their assertions unchanged:
`TestRefusalsDoNotCutABacklogIntoShortTransactions`, `TestALockAbortsNobodyWithoutTheCanceller` and `TestASlowLaneNamesTheOldSnapshot`.
