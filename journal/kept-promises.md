# What a promise rests on

## The problem

Testers wrote 20 scripts against [promises](promises.md). In ten a carrier was booked and the rest was parked, and in five a wrong workflow committed. `tools check` was content with nearly all.
The code listed the obstacles that we had thought of, and locked the records that a step named. PostgreSQL always had one more obstacle, and one more way to reach a row.

## Promise only what is listed

`promiseparts.go` asks `pg_depend` for everything that depends on a table, and judges each part by its kind. A kind that it does not know rules out every promise.
Most of the scripts needed no entry there, only a true rehearsal. A fold now makes every promised insert, and the stepper runs the second pass itself with the pins in place.

| for a row that is read back | verdict |
| --- | --- |
| refuse the promise | An order with `created DEFAULT now()` is an ordinary shop |
| skip the comparison in the second pass | The mail would quote a price that the row never had |
| **store what was read** | Chosen. It is refused where a trigger could copy the value or have the last word, or the role may not update it |

## Lock what a step reaches

| option | verdict |
| --- | --- |
| every trigger and SQL read locks its database | An audit trigger, or one look at a table of tariffs, would allow one booking at a time |
| the database answers busy | It knows its own schema exactly, but busy workflows poll, have no queue, and abort after `retry_timeout` |
| **the gateway asks the catalog, and the log locks tables** | Chosen. Waiters get the phases that recounts have |

The price of the last is that a gateway's knowledge is up to a second old when it seals. A seal from before a migration that adds a trigger can pass the log's locks. The guard then answers busy to it, since it learns a read's tables in the pass itself.

## The guard

Other programs obey no lock of the log's, and a session's lock dies with its gateway. So the database itself lists its open promises, and triggers consult that list.

The hard part is a writer with an older snapshot, which cannot see a new entry. To update each row that is read would give that writer a serialization failure, but would fire the user's audit triggers for a read.
An exclusion constraint sees every entry under any snapshot. Such a writer therefore tries an insert that conflicts with all the entries of its row, and takes it back. The room trigger and the event trigger use the same test.

A writer is refused, and does not wait. It already holds its row's lock, which the second pass may need, and PostgreSQL could not see that deadlock.

An event trigger is not told what a `REVOKE` touches, nor what depends on a function. So it compares facts about the guarded objects before and after each command. Only a privilege or an enum's label may be added, or a nullable column where no guarded code could notice it.
The same advisory lock that drains the promises keeps a new one from starting under a migration that has yet to commit.

## Keeping a SQL read

| option | verdict |
| --- | --- |
| a trigger repeats the read, and refuses only a change of its result | Not built. It would run stored SQL with Sluice's rights in every writer, and two writers that each leave the result alone can change it together |
| `LOCK TABLE` in the first pass | Not built. It needs the right to write, and waits for every autovacuum |
| the writer waits for the promise | Wrong. "Close the account if it has no orders" has found no orders before its trigger fires |
| **keep each table that the read has locked, and refuse its writers** | Chosen. `pg_locks` sees through views, policies and functions. An advisory lock for each table ends the writers that began earlier |

Under load such a table is always kept. A refused writer leaves the time in a sequence, which its rollback does not undo, and new promises on that table then stand back for 5 s in every 15.
A rehearsal passes the trigger, so that its workflow reaches the log's queue. A lane passes a search's entry, or searches under two prefixes could not overlap.

## Work that is owed

A committed statement, an undo and a second pass cannot abort. The guard refused them like any writer, and a stream of bookings starved them.

| option | verdict |
| --- | --- |
| let them pass the guard | Wrong. They would change what a promise has read |
| queue them in the log | The log does not know what a statement or a trigger touches |
| drain the database's promises | One parked promise would stop every booking |
| **a wait queue in the guard** | Chosen. A refusal names the entry in its way, and new promises may not make that entry |

A place in the queue lapses 15 s after its last refusal, so a dead gateway's holds nobody up for long.
Work that meets a pin, held units or more than three entries holds every new promise back.
The database cannot tell a parked promise from a slow one, so a place counts for one minute in every five.
If the promises that outlasted that minute have all ended, they were only slow, so the place starts again with twice the time. To double on a schedule would let one parked promise stop bookings for hours.

## What it costs

`BenchmarkPromisedPayments` ran each version in turn, three times, on four cores of a busy machine with PostgreSQL 15.

| version | µs for both passes of a payment |
| --- | --- |
| 0.3.0 | 180, 164, 154 |
| with every write rehearsed | 239, 167, 184 |
| with the guard too | 342, 320, 275 |

So a lane can take little more than half as many promises as before. We keep the rules at that price.

## What is left

- Without a superuser there is no event trigger, and a migration must drain of its own accord.
- A record that nearly every booking reads is nearly always kept. Another program can drain the promises before it writes there.
- A promise is refused near the end of its table's sequences (`TestASequenceCannotRunOutBetweenThePasses`). No rule can stop a program that takes a million numbers, or calls `setval`, during one call.

## The cost under load

`refusing-carrier.toml --for 25s --scale 0.33` offers 1,000 orders a second. The two builds ran in turn on a quiet machine of 32 cores. No run had a failed workflow or a violation.

| | ae0300e5 | 9f8f26dd |
| --- | --- | --- |
| median added wait | 108, 105, 107 ms | 47, 7.9, 43 s |
| p99 | 215, 134, 136 ms | 51, 8.5, 46 s |
| log commands for each commit | 6.8, 6.7, 6.8 | 38.7, 8.1, 31.0 |

This is the cost of all of level 5's fixes together. We had guessed from single statements that it would be a factor of two. The rest was [an index that grew slower with each promise](bugs/refusing-carrier-collapses.md), which has since been replaced.
