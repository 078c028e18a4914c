# A lane on long links

## The problem

[On separate machines](two-databases-apart.md) a round trip took 2 to 4 ms, and 25 at p99. The commit was most of the median, and the top manifest took 20 to 28 turns a second where it needs 34.

`lanerace -rtt 2ms -jitter` now has such links, and successors that watch their rows. It showed the same at once: a turn of 39 to 50 ms, and of 63 to 88 with standbys.
With standbys its ceiling was 12,000 to 14,000 intents a second, on any number of cores, since a batch of 512 ended every 38 ms.

## The roofline

R is a round trip to a primary, and to its standby, and between those two.

| a joint batch with standbys | before | now | the least that is safe |
| --- | --- | --- | --- |
| lock and read | R, and the wait for `COMMIT PREPARED` ahead | R, beside the `COMMIT` ahead | none, if every write has a guard |
| write and `PREPARE` | R | R | R |
| the participant's standby has that | R, after any other question | R/2, and up to 1 ms | R/2 |
| a synchronous `COMMIT` | 2R | 2R | 2R, or others would see what a failover takes back |
| the coordinator's standby says so | R/2 | none | none |
| `COMMIT PREPARED`, and its standby | 2R | 1.5R, and up to 1 ms | 1.5R |
| **the cycle:** the revenue row is locked | **5.5R** | **3.5R to 4R** | **3.5R** |
| the cycle with no standbys | 3R | 2R | 2R |
| from the lane's turn until an overwrite shows | 4.5R | 4R to 4.5R | 3R |

An intent also waits half a cycle for its batch. And **trips were only half of it.** An intent costs the relay 35 to 45 µs here and each server 45 to 55, one after the other, and twice that on the rented machines.
A batch of 90 so spent 10 ms working, all of it in its turn, and the longer cycle made the next batch larger. By `perf` the servers' time is flat, and mostly in their indexes.

## What was built

- **An open follower.** It takes intents as they arrive. Each round trip reads one slice's own rows and writes the last one's, so the turn has only the shared rows and a few intents. It goes on while the lane pauses for a successor.
- **A guard in the participant.** The coordinator's rows are free a round trip before the participant's. So its locked read decides every refusal there, and only the participant's shared rows are written unread, if a peek finds them far from their limits.
- **Listening to standbys.** One connection asked each, so with the guard a `PREPARE` would have waited for the question about the `COMMIT PREPARED` before it. Now the standby has a pipeline of questions that each sleep for 1 ms.
- **A memo for each step,** since a fold now passes over an intent four times.
- **A window of 4,096,** and followers that may grow to 1,024.

## What each change gained

Waits are medians from an intent to its verdict, in ms. All are of the race with those links. A turn includes 10 ms outside the lane, and a load.

**On 32 quiet cores,** three runs each, in turn. "After" is 7d2b079a, which lacks the last row of the next table.

| | wait before | after | turn before | after |
| --- | --- | --- | --- | --- |
| 3,000 a second, no standbys | 56, 39, 48 | **30, 32, 30** | 50, 39, 42 | **35, 35, 34** |
| 3,000, with standbys | 97, 77, 91 | **63, 66, 62** | 88, 63, 82 | **51, 51, 47** |
| 6,000 | 98, 85, 95 | **77, 82, 82** | 104, 88, 98 | **57, 61, 59** |
| 12,000, with a window of 2,048 | 145, 137, 136 | 154, 163, 169, and it fell behind | | |
| the ceiling, with a window of 4,096 | 11,904; 13,696; 14,208 a second | **20,736; 19,968; 19,712** | | |

**So the turn is still over 29 ms on such links,** and only [chains](chains.md) keep that row up. Its part in the lane is now 12 or 13 ms without standbys, and stalls add 3 to 6.

**By itself,** on four shared cores that also ran the servers. Single pairs there differ by a fifth.

| change | without | with |
| --- | --- | --- |
| listening: the wait at 3,000 | 67, 63, 64 | 59, 61, 61, for 25 µs more of CPU an intent. At 6,000 one pair had 78 and 85 |
| the open follower and the guard, which were not timed apart: wait and turn at 3,000 | 68; 65 | 54; 46 |
| the same with no standbys, at 6,000 | 49; 52 | 33; 36 |
| the same on links of 1 ms, at 3,000 and 6,000: wait | 19; 39 | 17; 33. The race's CPU at 3,000 rose from 146 µs to 213 |
| memos: the passes' share of the relay's CPU | 56% | 44% |
| a window of 4,096: the ceiling on 32 cores | 11,300 to 11,900 | 19,700 to 20,700 |
| at most 512 at first, and slices sized by their measured cost: the wait at 9,000, with standbys and without | 116; 69 | 92; 51 |

**A table with an audit trigger gained nothing that we could measure.** `audited.toml` had waits of 15 and 29 at 3,000 and 6,000 before, and 16 and 27 to 40 after. It has one database, and so no use for the guard, and writes nothing early.

`crowded-row.toml`'s row had a turn of 4.4 ms twice before, and of 4.4 and 4.5 after. `peak-day.toml --scale 0.1` kept up badly on four shared cores, and had no violation through its lost zone and failover.

**Slices that take only half of what would fit** were tried, since one that overruns delays the turn. In five pairs at 6,000, beside others' work, the waits were 115, 102, 96, 67 and 81 without, and 92, 96, 74, 124 and 72 with.
At 3,000 and 9,000 nothing differed. That decides nothing, so it was not kept.

## A spell of long trips

In the next trial on separate machines, the ledger's host withheld up to 40% for ten seconds, and trips rose to 10 ms. The lane fell from 5,800 intents a second to 2,600, with three batches in flight.
A window is what a lane decides in 250 ms. Once the line's fixed time is longer than that, each window is smaller than the last. Four of the quickest trips were meant to prevent this, but a busy lane never measured a new one.
So the relay now reports four times its mean `COMMIT`, which has no work in it. A test shows the shrinking and its end. **That this was the trial's cause is inferred,** since no metric has the window.

A fold also waits eight of its own `COMMIT`s for another program's lock, and at least the old 20 ms. That program may be waiting for the same standby. This was not measured.

## What was not built

| option | why not |
| --- | --- |
| **no read at all,** in either database | 1.2% of the intents are refused or stale, so a batch of 60 fails its guard half of the time, and the participant has by then prepared. Even the last 15 intents alone would fail one time in six. That loses the early writes, which costs about the one R that it gains. A cache of the bins' values would miss the other programs' writes, 20 a second |
| write at once, and mend a refused intent's rows in the same transaction | logical decoding would show the writes of an aborted workflow |
| **both databases prepare,** and that is the decision | The cycle would be 1.5R, and the wait about 3R less. An overwrite would show no sooner. But a participant that is down would keep the coordinator's rows locked too, and every audit, restore and close would have to know of that |
| a verdict before `COMMIT PREPARED` is on the standby | It gains R/2. A failover would hide a confirmed workflow's rows until they were committed again, and the audit would take that for a loss |
| a verdict as soon as the decision is durable | the caller could miss its own rows in the participant (I42) |
| `COMMIT PREPARED` in the next batch's request | It has its own session, and leaves at the same moment. Nothing is gained |
| a successor that passes earlier intents | the log's numbers are the database's order |

## Wrong guesses

- **We meant to remove the read.** The read that mattered was only the participant's wait for the batch ahead. The coordinator's fits beside the `COMMIT` ahead, and makes guessing needless.
- **Batches of 1,024 made 12,000 a second worse.** Two filled the window, so nothing overlapped. And one session needs 110 µs for an intent, so at that rate a long batch leaves a longer one. That was on the main line for 13 minutes.
- **A follower's `now()` is from before its later intents came.** A workflow could have stored a time before that of a row which it had read. We found that by reading. Such intents now join no follower that has begun,
  so **a table whose inserts have a default of `now()`, or which has a logger, gains only the guard.** The workloads' `keyed` schema has neither.
- The race first gave a successor its row only with the verdict, because it watched no flow that overwrites two rows. Its turns were 10 to 20 ms too long.

## What checks it

`models/line.pml` has the guarded request, which may land late: it holds in 4.6 million states, and fails without the guard. The simulator's followers take their moves from `line.Next`, but its database has no guard.
`TestOpenFollowersAgreeWithTheStepperThroughACutAtEveryMessage` cuts growing, guarded followers. `TestALine` has a case for each rule, and eight mutants fail it or the relay's tests.

## What is left

- The code that came after 7d2b079a has not been raced at 12,000 on quiet cores. With no crowded row the wait at 6,000 is still 70 to 100 ms, where the trips alone would allow about 40.
- A lane that has met another program's lock has no line for 200 ms. The race never met one.
- A batch with a promise's pass does not grow, and has no guard. Nor has a batch on one database, or on three.
- On one database, a guard would let a follower's writes wait in the server behind the `COMMIT` ahead. That is R less for each cycle, and is what an audit trigger's table could gain.
