# Batches in a line

## The problem

One lane decides every commit of `real-day.toml`, and it took one batch at a time. A joint batch has four round trips, in which its sessions mostly waited.

- The driver's ceiling was about 7,000 intents a second, and the aim is 12,000 with room to spare.
- The top manifest's turn must be well under 29 ms. A stamped run had 31.2, of which its own batch took 16.6.
- [Open batches](open-batches.md) kept the other intents out of that turn, but made each of them wait for it: a plain seal spent 29.8 ms in the lane.

`internal/lab/lanerace` was made first. It drives the real relay and driver with a workload's intents, and lets each row have one overwrite at a time.
It showed something that a race of the driver alone could not: a lane that was behind decoded all its 2,048 intents again for each batch of 256, which was 37% of the relay's CPU.

## The roofline

A link takes 1.45 ms and a flush 0.35. These are the servers' µs for a batch of 24 intents, from a clock between each two statements.

| | the inventory | the ledger |
| --- | --- | --- |
| lock and read | 1,000 | 480, and the shared row's |
| update | 610 | 270 |
| insert, with a foreign key | | 790 |
| check that no table has been altered | 280 | 370 |
| all other statements | 350 | 360 |

By `perf` the servers mostly wait for memory, in their indexes and in pruning pages, so other SQL would gain little. An intent costs each server about 55 µs, and cost the relay 54.

Nearly every intent credits the revenue account. So what must be serial is that row's lock: read it, write and prepare, commit, and half of `COMMIT PREPARED`.
That is three round trips and three flushes, or 5.4 ms, and about 7 with the fixed statements. All else can overlap.

## The options

An earlier prototype raced some of these on 12 cores, with the driver alone.

| option | result |
| --- | --- |
| a batch's rows in several transactions | a crash would show a debit without its credit |
| four lanes that share the revenue row | 64% of the intents were busy. With nothing shared, 25,300 a second |
| a lane of its own for crowded rows | it needs the revenue row too |
| write and prepare in the round trip that reads | Not built. It saves 2 ms, but a refusal costs the whole batch again, and a quarter of the batches have one. A `PREPARE` must also follow the lock on the lane's row, unless the try checks that row's `xmin` |
| a participant writes its shared rows unread, under a guard | Not built. By arithmetic it takes 1 ms off a cycle of 8, and 2.5 with standbys |
| the prototype's line: every follower reads, writes early, and then takes its turn | 26,800 a second against 8,500, and 18,600 with standbys. But a batch has six round trips, so at 3,000 the wait rose from 20 ms to 24, and the row's turn from 24 to 29 |
| **a line whose followers have two ways** | Chosen |

**A follower normally starts as the `COMMIT` ahead leaves, and adds no round trip.** Its first request reads its own rows, waits in the server for the lane's row or the vote, and reads the shared rows.
So it has the four round trips of any batch, and a batch ends every 8 ms in place of 13.

**Only if 48 intents wait, or more on slow links, does it start sooner.** It then reads its own rows in one more round trip, and writes those that it is sure of in another.

Three things came out simpler than in the prototype.

- **The bet is on rows, and not on verdicts.** The turn judges the whole batch again, and compares each early row with what was written. That costs 10 µs an intent, and no guess can then bear on a verdict.
- **Nothing remembers which rows refuse.** The prototype's first seconds ran at half speed, while it learned them. A follower peeks at each shared row with 16 times what it adds, and is sure only if that fits.
- **A follower never tries twice.** It gives way, the line drains, and the old code takes all the intents. So does a batch that has SQL steps or another program's lock in its way.

The prototype had up to 1% of its followers fail a guard. A server frees a transaction's rows a moment before its advisory locks, so a follower that woke at once took the batch ahead for another lane's. It now looks around with its writes.

## What each change gained

Waits are medians, in ms, from an intent to its verdict. "Before" is 259a65fc or the code just before it, with open batches. Its verdicts left in parts, so the race's repairs were 2 or 3 ms shorter for it.

**On 32 quiet cores,** one run each, at 7a500bb0. That still had the leak below, and lacked the counters' statement.

| | before | the line |
| --- | --- | --- |
| `real-day.toml --for 45s`: median and p99 | 71.8; 196 | **62.4; 168** |
| its commit's median | 43.4 | 35.0 |
| the p99 of `ship`, `ship-split` and `ship-hot` | 157; 645; 520 | 88; 343; 1,193 |
| the race's ceiling | 7,066 | 15,275 and 16,213, at which the window was full |
| its wait and the top row's turn, at 3,000 | 20.0; 22.6 | 18.1; 24.3 |
| at 6,000 | 38.3; 33.8 | 30.3; 29.8 |
| at 12,000 | | 56.1; 61.0 |

`ship-hot`'s tail is the pause of a model that claims the hot row, and differs as much between any two runs. At 6,000, a follower that started with 24, 48 or 128 intents gave waits of 37.8, 30.3 and 34.9.
**So at 6,000 the top row's turn is still too long** for 34 overwrites a second, unless its collection has chains.

**With synchronous standbys, on four cores** of a busy machine, which also ran all four servers. Two runs each, in turn, at 2764dcbb. Those cores were full at the ceiling, and **no run was made on more.** The aim was 18,000.

| | ceiling | wait at 3,000 | turn at 3,000 |
| --- | --- | --- | --- |
| before | 5,772; 4,710 | 39; 62 | 31; 49 |
| **all** | **17,408; 14,848** | 28; 30 | 28; 29 |
| with one batch at a time | 5,834; 5,946 | 40; 37 | 31; 28 |
| with no early write | 12,117; 2,645 in a stall | | |
| with a probe for each of a counter's versions | 14,507; 9,557 | | |
| with the server's wait for a standby, and then the driver's | 15,189; 14,677 | 61; 35 | 47; 34 |

Others' work on those cores moves such figures by a half. Three more rounds without standbys, beside a run of CI, had waits of 23 to 68 for every build, and showed nothing.

- **The pause for a successor** took the turn from 25.1 and 25.8 to 21.8 and 21.7, on four cores and not in turn.
- **An audit trigger's table** writes nothing early, and still gains from the overlap. On `audited.toml` the race's ceiling rose from 5,743 and 5,943 to 9,216 and 11,776, and its wait at 3,000 fell from 18.3 and 13.0 to 13.9 and 11.1. The whole workload was not run.
- **`crowded-row.toml`'s row** had a turn of 6.6 and 6.4 before, and 6.5 and 6.2 after, in the race.
- **Less Go.** An intent is decoded once, a step's values are parsed once, and an add to an integer needs no JSON. These were not timed apart. With all else, the race's process took 61 to 71 µs an intent at the ceiling, against 79 to 102.
- **On links of 3 ms,** 48 intents always wait, and two more round trips cost more than they hide. So that number, and the patience for a successor, grow with the round trip. Two noisy pairs had waits of 43 and 63 without that, and 38 and 65 with it: it rests on arithmetic.

## Wrong guesses

- **We meant to keep open batches for light loads.** With the pause for a successor the line matched their turn, and the other intents no longer wait for that turn. The last commit with them is 259a65fc. In the race at 3,000 the two turns are within each other's noise.
- **The line alone left the row's turn at 25 ms,** three batches, because a successor nearly always came just after a batch had started. The pause makes it two.
- **The line first leaked every batch.** Each knew the rows of those ahead, and through them all earlier ones, for as long as the line was never empty. No test or benchmark noticed, and we found it by reading.
- **A subordinate may not commit locally just because the url lists every standby that streams.** An unlisted synchronous standby may be down for a moment, and the server would have waited for it.
  The listed ones must satisfy `synchronous_standby_names` by themselves, and that is checked again behind each statement.
- **Asking a standby during every commit does not pay.** After an asynchronous commit, the question that is under way comes too early three times in four by arithmetic, and delays the next. Only a synchronous `COMMIT` has it.
- One run of the race "with standbys" was faster than without. Its script had read an empty file, so the race had started servers of its own, with none.

## What checks it

| | |
| --- | --- |
| `models/line.pml` | holds in 3.7 million states, and in 272,000 with a failover. Its eight mutants fail |
| the simulator | runs the relay's own line in half of the seeds that have a lane. Its database makes no early write |
| `TestALineAgreesWithTheStepperThroughACutAtEveryMessage` | gives the real relay batches of three on two databases. Each of 48 rounds breaks a connection, kills the relay or freezes it, at its own message |
| `TestALine` | has a case for each rule of a follower's, apart from the guard's. `internal/lab/mutants/line.go` breaks nine rules |

## The attempt to break it

A second reader went through the line, the early writes, the counters, the local commits and the shortcuts for adds, and tried the likeliest faults on real servers.

- **A local commit could pass a synchronous standby** that a cascade hid. [Commits are now local only with one standby](bugs/local-commit-passes-a-hidden-standby.md), so a primary with two has both waits again. The races above had one.
- **A lane was not just slower without spare sessions.** [It stood still behind a full pooler, or turned joint intents away](bugs/a-lane-lacks-its-spare-sessions.md).

These held, by reading alone: no early row survives a verdict that differs, also with keys, foreign keys and a cut-short fold; a `COMMIT` that has succeeded is never followed by a second try that lacks the followers' intents;
a follower ends its promises' prepared transactions no sooner than one longer batch would; and `count`, `parse` and `add` give what the general paths do.
So did eight failovers of a full line, four of each database, at a random message and beside another writer: both databases had just the accepted intents. No restore was run, and no promise in a follower.

Another reader tried the open followers, the guard, the memos, the listening and the triggers that set the time. It too found that an intent which joined late stored an old `now()`, and nothing else that answers wrongly.

- `TestFollowersAgreeWithTheStepper` draws schemas, slices and shared rows. Another program updates, deletes and inserts between the moves and just before a guard. 90 fresh seeds agreed, and it fails if the guard or the bet goes unchecked.
- `TestALaneThatListensConfirmsNothingThatItsStandbyLacks` stops a standby's receiver while the lane listens, with and without the right to `pg_sleep`.
- Two trials were not kept. In one, 774 migrations (checks, triggers, types) came between those moves. In the other, each database failed over five times under open followers, to a standby whose stream had stopped. Both held.
- These held by reading alone: revoked intents, and a guard's wait that is cancelled just as it gets its advisory lock, which the rollback frees.
- [Slices kept a follower's rows locked behind a stalled batch](bugs/slices-keep-a-follower-open.md).

## What is left

[A later entry](a-lane-on-long-links.md) reopens the followers, and builds the guard.

- A follower's turn still judges every intent, and checks every table for alterations. Those are about a third of a full turn, and 5% of a light one.
- A lane's window is at most 2,048 intents, which is near what a full line holds.
- Promises that need a guard, and tables with loggers, write nothing early.
- On a starved host, at 3,000, half or more of the batches started early, and the top row's turn was 33 to 36 ms. Whether that is cause or symptom is not known: on quiet cores, early starts from 24 intents did no harm at that rate.
  The threshold has since come to grow with a slow `COMMIT`. To forbid early starts while a successor is expected has not been tried.
