# A popular row's turn

**The problem.** A row that workflows read and overwrite takes one of them at a time. The top manifest of `real-day.toml` gets 34 a second, so it needs a turn well under 29 ms, with two databases and 1 ms on every link.

## Where the time went

We stamped each step in the gateways, with one such row offered 60 to 73 overwrites a second, submitted, beside twice as many other workflows. Four cores ran everything, and a link's round trip was 1.4 ms. The figures are means in ms, of about 280 turns in one run each.

| | verdict to repair | worker | seal to relay | wait for a batch | own batch | turn | its p90 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 4.4 | 2.1 | 4.1 | 2.7 | 9.3 | **22.5** | 30.7 |
| the lane pauses | 4.0 | 2.0 | 3.8 | 0.1 | 8.9 | 18.7 | 22.1 |
| the successor watches the row | −1.0 | 2.1 | 4.3 | 1.8 | 9.0 | 16.8 | 21.5 |
| both | −1.0 | 2.1 | 4.3 | 0.1 | 9.6 | **15.5** | 18.7 |

**The successor watches the row.** The database shows a committed row before the relay has even finished its batch, and a round of consensus before the log does. So the next seal is sent back as soon as the one before it is an intent,
and its gateway loads the row until that changes. It learns nothing that a first read could not, and its next seal waits for the verdict as any other does. It costs about eight loads a turn, and only on a row whose last writer was itself a repair.
If the database refuses the intent, the successor watches in vain for twice the lane's last wait, and then seals again.

**The lane pauses.** A busy lane starts a batch as the last one ends, so a turn is a whole number of batches: two, or three whenever the hand-over outlasts one. After a batch with a crowded row, the lane now waits for that row's next intent.
Others pay for this, with 3 ms at the median here (53 against 50), and only while two seals or more wait for one row.

## The roofline

What is left is the worker's round trip, one round of consensus with its two hops, and the batch's four trips less the last: about seven round trips, where there were nine and a wait.

| not built | why |
| --- | --- |
| to give the successor the value that the intent will write | it would hide the whole hand-over, but that value may still abort |
| to have the leader forward a verdict before it is logged | it gains less than the watch, and a waiting seal would have to be replaced (I6) |
| to send an intent to the database before it is on a majority | the database could then commit what the log has lost |
| to block on the row's lock in place of loading it again | the row is not locked until its batch starts, and the watcher's lock would make the next batch find it busy |

## Under load, declines took the turn

On 32 cores the top manifest's queue still grew at six tenths of `real-day.toml`, so a loaded turn was far above 15.5 ms. We first blamed CPU, and then unfolded rehearsals. Folding those gained nothing.

A small load showed the cause: 230 workflows a second, with both popular rows at their full rates, and a stamp on every intent, verdict, repair and batch. It had two faults, both in the 2% of workflows that decline.

- **A quarter of the batches were in the ledger's lane.** A decline rehearses its charge, and only reads the inventory, so it needed the ledger as its coordinator. Every workflow with a choice then followed it there, until one needed the inventory.
  Each change of turn drained a lane and cost a round of consensus. But a rehearsal is rolled back, and never prepared, so any of a decline's databases can coordinate it.
- **A decline on the top manifest was repaired up to 105 times.** It only reads, so it passed the gate, where the waiting overwrites have only claims to read. Each of their commits made it stale again. It now waits for those that are older.

| one run each, with a round trip of 2 ms | before, on five busy cores | after, on nine |
| --- | --- | --- |
| batches in the ledger's lane | 232 of 986 | 0 of 1,185 |
| most repairs of one decline | 105 | 2 |
| repairs for each `ship-split` | 1.64 | 1.04 |
| its median wait, ms | 2,740 | 169 |

The counts do not depend on the cores, but the wait does. The two changes were not timed apart. A turn is now 22 ms there: 14 for the batch, and 8 from its end, through the log, to the next.

## At the full rate

With that, `real-day.toml` kept 3,000 a second on 32 cores, where it had fallen to 1,200. But in six runs of 40 s its p99 was 9.6 to 16 s. The same stamps, at 0.85 of its rate on 28 cores, showed a turn of about 53 ms.

**Half of it was the pause.** A large batch has several crowded rows, and the lane waited for all their successors, so it nearly always waited for the whole 30 ms. It now waits only for the row with the longest queue.

| one run each, ms | median | p99 | `ship-hot`'s median | `ship-split`'s p99 |
| --- | --- | --- | --- | --- |
| it waits for all | 138 | 1,961 | 1,090 | 13,984 |
| it waits for one | 113 | 2,109 | 202 | 3,796 |

**The batch now binds.** Its time grows with its intents:

| intents | 6 | 36 | 60 | 88 | 137 | 183 |
| --- | --- | --- | --- | --- | --- | --- |
| ms | 9.3 | 16.0 | 20.5 | 22.0 | 28.5 | 34.1 |

That is about 10 ms, and 0.135 ms for each intent, of which Go takes about 0.04. The way through the log to the next batch takes 12 ms more. A batch has all that arrived during one turn,
so at 3,000 a second a turn is (10 + 12) / (1 − 3,000 × 0.000135), or 37 ms. The top manifest needs well under 29.

| to try next | the turn, by that formula |
| --- | --- |
| halve the cost of an intent. The prototype took 0.05 ms, with no insert and no foreign key | 28 ms |
| give the intents that share no row with a crowded one a lane of their own | about 23 ms, but nearly all share the revenue account |
| report the verdicts while the participants commit, and have the log hold back only the answers | 4 ms less |

Apart from that queue, a `ship` makes six loads, and waits for two round trips in each. Two of them look for the ledger's new entries, and serve only to vet a put that needs no value.

Three whole runs at 6bc43b09 had a p99 of 60, 50 and 37 s, with none failed.
