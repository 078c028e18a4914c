# What a seal and its verdict cost the applying thread

**Conclusion.** They took 61 to 76 µs for a workflow of `real-day`, and now take 22. **The aim of 15 is missed.** So is a quarter for the whole thread, which takes 0.33 to 0.44 of what it did.
There is no second, quick path. The one path copies less, allocates next to nothing, and keeps no row for what only a lane knows.
So the scripts, the simulator and the checksums of recorded logs test the code that runs. [The rest of the thread](lean-submissions.md) has its own entry, and so has [a live leader](live-thread.md).

Each build replayed its own log, in turn, on a machine with twice as much work as cores. The first column has timers around seals, verdicts and the seals that those wake. It leaves out decoding, the outbox and the outcome.

| µs a commit | seals and verdicts | the thread | the replaying process | allocations |
| --- | --- | --- | --- | --- |
| before (09716481) | 64.9, 60.5, 75.5 | 142.8, 134.3, 169.6 | 241, 234, 282 | 513 |
| now, with the work on the rest of the thread | 22.3, 22.3, 22.1 | 59.2, 59.6, 56.0 | 89, 91, 122 | 47 |

`BenchmarkSteadyState/tidewater`, which has no lane, took 46.6, 53.1 and 54.7 µs before these changes, and 52.3, 43.5 and 49.6 after.

## The problem

One thread applies every command. On 14 machines, none over half busy, 4,500 workflows a second collapsed to 2,100. A replay of a live leader's log showed why:

| µs a commit, of 179 | |
| --- | --- |
| verdicts, with the seals that they wake | 60 |
| seals | 44 |
| of both: intents' locks and claims | 34 |
| records and hints | 21 |
| copying the seal, by encoding and decoding it | 13 |

A commit made 515 allocations. A `ship` has six records, two held calls and 1,900 bytes.

**The roofline.** A prototype that took each seal as hashed keys and opaque bytes locked, copied and unlocked it in 1.0 to 1.3 µs. It had no waits, repairs, hints, tail or checkpoints.
[A like floor](flat-rows.md) had misled us before. What a seal must touch is about 2 kB of text that is kept, nine locks, twelve uses of hints and 400 bytes of the tail.
That is some 150 cache lines, of which few are warm, and 4 to 6 µs on this VM.

## The options

| | | |
| --- | --- | --- |
| tuning: a list for a few locks, a cheaper copy, sums in place of replays | 155 µs became 120 | It was the start |
| **thin intents:** the gateway sends hashed keys with modes, the lane's steps and a ready item for the outbox. The orderer decodes the rest only where a key meets a claim | estimated at 15 to 25 for the whole thread | Not built: see below |
| **the one path, made lean** | 22 for seals and verdicts | Chosen |

Thin intents need a second rule for every later feature, and a way to turn a thin intent into a whole one whenever anybody looks at it: a reader of a popular row, a stopped lane, a status page or a checkpoint.
Every `ship` shares the revenue row, and one in six meets a popular row, so that would not be rare. And two of its savings turned out to be unsafe or needless:

- **Verdicts cannot leave out the values of rows that are not crowded.** A hint is more than a hint in one place. Before a commit changes a record, the log asks whether the answers that it watches for a balance (I35) were true until then, and for a lane's record only the hint can say. Without it, "A reads *funded*, B clears that, C sets it again" would pass unseen.
  It would also cost time: at 3,000 a second, about 1.5% of workflows conflict on an order that nobody else has used for half a minute (computed), and each would take one more trip through the lane.
- **Hashes from the gateway save little.** Hashing a name takes 10 ns. The trips to memory are what cost, and names must be compared in any case, or a collision would make an attempt wait for nothing, or take another row's hint.

## What each change gained

Builds took turns on one core, on one recorded log at 640 commits a second, and gave the same replies by checksum. The machine was shared, and one binary took anything from 100 to 170 µs. **Compare only within a row.**

| change | the thread, µs a commit | allocations |
| --- | --- | --- |
| a collection's claims are in a hash table, a few claims are a list, and a prefix keeps a set only once it is asked about (`frontier`) | 158.3, 146.3 | 518, 438 |
| a seal is copied by generated code, in about ten allocations | 146.3, 137.4 | 438, 354 |
| a footprint is listed without allocating, locks end by their handles, the push to a relay is lent, and a number at the front of a record needs no parser | 104.5, 93.6 | 354, 312 |
| no rows for a lane's records or for hints; verdicts and deciders are decoded in place | 107.8, 96.7 and 127.5, 119.3 | 312, 262 |
| the copy lies in memory that is used again (`wire.SealRoom`) | 119.3, 118.6; 5 kB less | 262, 249 |
| eight verdicts' seals and hints are prefetched together | 118.6, 117.7 | |
| those two, with no search of the cache for a lane's record, and collections found by comparing | 108.4, 105.3 | |
| seals that await verdicts are in a list, and intents have a quick encoder | within the noise; 0.5 in a profile | 4 fewer |
| **all** | **167.4, 108.2 and 169.6, 88.2** | **513, 235** |

The design's patch for the locks alone had given 8%, and its hand-written copy 4%. It had found nothing in "no rows for hints, or for records that only a lane judges", which here gave 6 to 10% together with the decoding. We do not know why.

**Rows for a lane's records.** An intent gave each record that it writes a row, to count as an undelivered effect, and its verdict gave another to each hint. Twelve rows were made, and moved to the cache.
But whoever asks what is owed to a resource first watches its collection. So an intent now pins only what is watched, and the first watch pins the pending intents' resources after the fact.
A row also showed that a record was busy enough to time its repairs. A hint shows that now. That is the only change to decisions that any recorded log showed, and it waits for level 6 with the rest.

**A trap of memory that is used again.** The first version put every list of a seal in its room. A decline's outcome keeps `Seal.unchecked` for good, which was safe since the decoder never lends that field.
The checksum of a replay showed empty names before any test ran. A room now has only what the decoder lends, and is wiped after use, so that the scripts' twin shows any other such mistake.

## Nothing is quadratic in a lane's window

| for each seal or verdict, it | now |
| --- | --- |
| replayed every intent on a row, in JSON, while anybody had an escrow there | Only for an older escrow, and as one sum while the row is far from its bounds (`intents/after.go`, `record.Series`) |
| moved every other intent of the lane up by one | The list loses its front |
| replayed every intent's bounded add on an account or a store's record, twice | Sums and the tightest bounds answer while the record is far from those (`record.Margin`). The replay remains, and decides near a bound |
| looked at every statement in the lane with the same ordering key | Only at those of other lanes |

**The first fix of that replay failed on real machines.** It kept the result until the next verdict, and replayed each new intent onto it. But the replay goes by age, and a seal that has waited is older than the lane's last, so it dropped the result.
With a backlog on the hot row, every seal then went to as many as 2,048 cold seals. On 21 machines that was 15% of the leader's thread at 5,000 a second, and 43% in a run that collapsed at 6,000.
No log from four cores showed it, since none has a full window of one row's adds. Now the row's changes lie in one list that follows the lane. With a full window a seal costs 6 µs near a bound, and 0.6 far from one (`BenchmarkSeriesOfAFullLane`). That has not run on separate machines.

Two scans remain. A seal that overwrites a row looks at that row's writers in the lane, whose number its own claim soon stops. And one that reads a record of a store that decides compares its value with that of every pending reader.

## What gave nothing

| | µs a commit, in turns | |
| --- | --- | --- |
| **locks enter the index only where somebody has asked for their mode** (31234739) | seals and verdicts took 36, 38 and 36% of the thread, and then 37, 37 and 35%. Behind a slow database the thread took 78.1, 81.4, 109.0 against 76.4, 80.0, 107.0 | Seven of a `ship`'s nine locks are never asked about. It gained 1 to 2% for 120 lines under I25, and was taken out |
| prefetching a verdict's locks and its intent's row | 100.9, 95.0, 97.2 against 101.6, 96.1, 96.2 | |
| prefetching a seal that has waited, as it is woken | behind a slow database, 135.1, 164.0, 162.7 against 136.2, 157.7, 162.5 | |
| not wiping a room | 101.6, 96.1, 96.2 against 99.7, 93.9, 101.6 | |
| a seal's text in memory that is not cleared first | 55.9, 58.7, 55.3 against 57.5, 60.4, 55.0 | The misses move to the copy |

**A wrong guess: that the copy cost its allocations.** In a profile, ten allocations in place of a hundred saved about half of it, and one in place of ten another quarter. The heap grows by 384 MB between collections, so new memory is never in a cache, and a room that waited for a verdict is not in the nearest ones either.

**`perf` at 10 kHz nearly doubles this thread's time in a VM,** and makes every cold line look worse. Its shares were a guide, and the figures here are from runs without it.

## What is left

The profile is flat. Of about 22 µs, the copy takes 3, the locks and the gate 3, hints 2.5, the lane's bookkeeping and its push 2.5, the tail 1, and the repairs of one seal in nine 1.

- **Decoding and copying on another goroutine,** while the entry is replicated, might take 4 µs off the thread. A stage that only decodes has gained nothing [twice](orderer.md) and [once more](lean-submissions.md), since the commands then come from another core's cache. One that also copies was not built.
- **Fewer bytes in the log.** Of 3,300 a workflow, 830 are the held calls' payloads and 360 the lane's steps. The records repeat the steps in 460, and a verdict repeats their names in 150. To leave those out would save a fifth of the bytes, and the orderer would have to decode the steps. It was not built.

## The attempt to break it

A tester who had written none of this, nor [the rules of a row's turn](a-rows-turn.md), read both and found no bug. All of these ran in the simulator, and none on real processes.

| what was tried | result |
| --- | --- |
| 464 logs of 0.4.0's simulator, 250,000 entries, applied by this build at level 5, also from 0.4.0's checkpoints | The same replies. The same rows too, except that 48 logs had a row of attempts with other bytes. In the one that was read, a field that this build no longer knows had moved within a waiting seal. Four logs were compared only in part |
| 488 logs of this build at level 5, 118,000 entries, applied by 0.4.0 | The same replies and rows |
| a search of the whole machine for pointers into a room, before each of 2,000 wipes | Only the scratch of a reply, a push and a new effect had any, and each is overwritten before its next use |
| a switch from level 5 to 6 in the storm, beside replicas that restart | No seed had one. Those from `FirstSeedWithAnUpgrade` now do, and 700 passed |

A recorded log cannot be given a switch afterwards: its later commands answer decisions that are no longer taken.

**Seed 57000000003247, which failed at 6a69b2fe, was the simulator's mistake.** A joint commit had its verdict, and its row of the stock was only prepared, when another program wrote a second row.
A snapshot saw that write without the commit, which was not yet confirmed. That is a serial order. But the simulator had placed the commit at its verdict, and now does so when its prepared part commits. With that alone the seed passes at that commit.
