# The applying thread of a live leader, at 12,000 a second

**Conclusion.** Three live replicas of 8 cores hold 12,000 submitted workflows a second with the leader's thread 78 to 91% busy. Offered 16,000, they commit 15,000. Before, the thread was full at 12,000, and an overload took it down to 8,000.
**The aim of well under 60 µs is missed:** a workflow takes 65 to 75 µs at 12,000, and 62 to 65 when the thread never sleeps. Nothing moved to another thread.

These are `sluice tape offer`, on one quiet machine of 32 cores, with 8 for each replica. Gateways, workers and databases are a model, which checks no answer. Each cell is the range of a run's last four spans of 5 s.

| offered | before (ac9f3a4c) | after (ee4713f8, with the checkpoint's prefetches) |
| --- | --- | --- |
| 12,000 | fell to **6,800** a second; 87 to 148 µs; commits' p99 8.9 s | held; 86 to 91% busy; 71 to 75 µs; p99 112 to 130 ms |
| 12,000 | held, 99% busy; 80 to 85 µs; p99 317 to 475 ms | held; 78 to 85% busy; 65 to 71 µs; p99 95 to 114 ms |
| 16,000 | 6,000 to 8,600; 116 to 166 µs; p99 12 s | 14,500 to 15,400; 62 to 65 µs; p99 1.1 s |

The right column also has the window on seals (`txn/window/seals.go`), which is part of why it does not collapse. A follower takes 52 to 65 µs, for 66 to 77 before.

## The problem

On separate machines the peak day made 5,400 a second, with the leader's thread 94% busy: 175 µs a workflow. A calm 3,000 took 128 to 145. A replay took 41 to 55.
No tape had more than 730 commits a second, so none had a long lane, a queue, or a state larger than the processor's caches.

So the first step was a model (`internal/lab/tape/model.go`). It takes the seals of a slow tape, and plays all that surrounds the replicas. With 1.11 seals and 3,230 bytes of log a commit, its stream is the real one's within 2%.
`tape scale` runs it on a simulated clock, and `tape offer` against live replicas. On four cores at 5,000 a second, its live leader took 86 to 103 µs, much as the real ones did.

## Where the live time goes

| µs a workflow | | how we know |
| --- | --- | --- |
| the work itself, with all in the caches | 28 | a replay in which workflows live for 10 ms. Valgrind counted 210,000 instructions |
| a state of 53,000 running workflows | 13 more | the same replay with their real lives |
| a full lane with 15,000 seals waiting | 40 to 45 more | below |
| a live follower at 12,000 | 1.5 times its replay | measured on two machines, so part may be the machine. **We did not find the rest** |
| a leader's replies, queries and wake-ups | about 10 more than a follower | profiles: replies are 5 to 6%, queries 2%, and waking writers 1 to 3% |
| a thread that sleeps between entries | about 120 for each wake: 40 at 3,000 a second, and 10 at 12,000 | a quiet leader against its followers, which wake every 10 ms |
| a host that withholds 30% | 1.4 times all that | the profile counts stolen time |

The collector's assists were under 0.1%, and its write barriers up to 2%. No lock showed. Allocation is 5%, and the profile is otherwise flat: no function has 5%, apart from the loads that prefetch.

## What each change gained

Builds took turns on one core, on a tape of 12,000 a second. The machine was crowded, and one build took anything from 38 to 70 µs. **Compare only within a row.** Most rows are one pair.
The first five left the replies' checksum as it was, and the first four also nine whole traces of the simulator.

| change | steady | a full lane |
| --- | --- | --- |
| a seal with a decider is decoded straight into its room, from one copy of its bytes. The generated copier has gone | 54.5, 50.6; 56.0, 52.0 | |
| names are hashed inline, and an id and its tombstone are looked for together | 52.0, 50.0 | with the row above, 98.1, 93.4 |
| a census of modes by first byte answers most questions about claims; locks and woken seals are prefetched | 50.0, 50.7 | 93.4, 88.1 |
| half of the locks are only counted until somebody asks; a room is one allocation; and the scans below | 42.9, 39.1 | 82.8, 77.0 |
| new effects, a successor's payload, watchers and the entry's bytes are prefetched | 39.7, 37.9 | 93.9, 92.3 |
| a worker that runs 48 or more is granted four in its turn: 5.4 commands a workflow, for 6.1 | 38.6, 36.8 | |
| a seal that a claim has kept from its place passes a full lane | | 60.2, 42.6, beside a steady 36.3 |
| a checkpoint's rows are prefetched, and 4,096 rooms and effects are kept for use again | 57.1, 56.6 | |

Two more were not timed. The writer of a frame now takes its checksum, which was up to 1.5% of a real leader's thread, and a reply finds its session without a lock, which was 0.6%.

**Against the code from before any work on this thread** (01e99e32), each build replayed its own slow tape, in turns. The old took 205, 188 and 194 µs, ac9f3a4c 70, 79 and 63, and this 62, 70 and 48.
That is 0.30, 0.37 and 0.24, so **the quarter is missed.** The process took 0.34, 0.37 and 0.19. A slow tape has more entries than commits, which none of these changes is about.

The first four changes cost nothing elsewhere. A tape of `tidewater.toml` took 64.1, 66.6 and 70.7 µs before them, and 62.8, 65.0 and 68.4 after. One of `crowded-row.toml` took 117, 112 and 112, and then 114, 106 and 104. `audited.toml` was not timed.

On separate machines, with the real gateways and databases, 12,000 a second then held, with the thread 80 to 92% busy at about 72 µs. The slowest commits came in the seconds when it was over 88%.

**Locks that are only counted** had [gained 1 to 2%](lean-seals.md#what-gave-nothing) on a slow tape, and been taken out. With a lane of hundreds, each lock is a trip to memory.

## A full lane

We had expected scans. They were a small part, and these have gone:

| | its share before | now |
| --- | --- | --- |
| each add replayed every older escrow on its record, in JSON | 3% of a real leader | They are summed once in a sweep (`claims/margins.go`) |
| each sweep looked at every intent twice, for old holds | 1.7% | It looks at those that keep a pending call |
| a search of the lane's queue visited each attempt that it passed | 2% | The queue has their births |
| each commit looked at every page of the tail that a standby lacks | not on these tapes | Once in a page |

**Most of it was one loop.** We counted where each woken seal went next. For 100 commits, an add on the hot row went from the lane's queue to a recount's claim 128 times, and back 129 times. Only 4.5 of the 100 use that row.
When a recount's claim ended, the lane had no room for the adds behind it. When it had room, the next recount had claimed the row. So they also waited for seconds. Now a seal that is older than the whole queue passes it, within an eighth of a window.

A full lane now costs 1.17 times the steady state in one pair, whose steady run had a checkpoint and its full one none. With 300,000 waiting it was 1.55, where the aim was 1.25. That tape had a checkpoint of the whole backlog, and 50,000 seals at the gate.

These scans remain:

- An overwriter visits its row's writers in the lane. That was 2% of a real leader with chains.
- A reader of a store that decides visits the other readers.
- A lane with no verdict for 250 ms is sent all its intents again.
- Each sweep visits the waits behind a claim that has a turn: 1 to 2% behind a full lane.

**A wrong alarm.** In the model, no window held starts back while 23,000 seals waited. Its lane spread one batch's time over sixteen reports, which a relay does not. The rows for a full lane above the loop's come from such tapes.

## What gave nothing

| | µs a workflow, in turns | |
| --- | --- | --- |
| a profile-guided build | 60.9, 60.2 | Its first build takes four minutes of CPU |
| the program's code on huge pages | 59.4, 58.3; 65.5, 66.5 | |
| an entry's commands sorted by kind | 59.4, 57.0; 65.5, 63.6 | 3% would not pay for a rule on which commands commute |
| prefetching eight woken seals together | 92.3, 91.9 | |
| the machine's goroutine locked to its thread, live at 8,000 a second | 62 to 69, 69 to 71; 56 to 63, 63 | On three crowded cores. It was not tried on quiet ones |

**A wrong guess: that instructions were the cost.** With everything in the caches the processor does over two in a cycle, so we went after the count. The first three changes took 8% off it, and no more than that off the time. The rest is spread over hundreds of functions, and on a crowded host the trips to memory count for more.

## Why nothing moved to another thread

**Decoding on another core gains at last,** now that it includes the copy of each seal: 42.0, 53.1 and 60.7 µs became 39.8, 48.7 and 55.7, in turns. That is a bound, from a throwaway helper that spun on a core of its own and always had the next entry.
A live leader has its next entry for about half of them, must wake the helper, and must not wait for a core that its host has stopped. So it might gain 3%, and 6% when it is full. Rooms would pass between two goroutines, and no tester had time for that, so it was not built.

The others were weighed on paper, by their shares of the profile.

| | share | |
| --- | --- | --- |
| the outbox | 19% | A report moves the log's position, and frees resources and ordering keys at once. To make that late is to build a home, which gains 13% for 40% more CPU |
| submissions | 23% | Each seal and each commit reads its submission |
| steps, in buckets by grant that nobody reads | 4% | A new stored form, and a search for each grant that ends early |
| a Submit that carries its Watch | 1.6% | A Watch may answer only the request that logged it, so the API would have to change too |

Together they might take 62 µs to 40. That is what real slack at 12,000 needs on hosts that withhold a third.

## Another pass

It aimed at a quarter off the live thread, and **gained about 4% of a replay.** The live thread was not timed again. [A starved leader now hands over](outpaced-leader.md) instead.

A real leader's profile, at 12,000 a second with chains, had entries at 91% of the thread. Checkpoints took 2.9%, queries 2.5, waking writers 1.4 and Raft's steps 1.1. So little is left to move, and the entries are as flat as in a replay.

Builds took turns on one core of a crowded machine, on the model's tape of 12,000 a second, with the same checksum. Two copies of one build differed by 1% as a rule, and once by 12%. **Compare only within a row.**

| change | µs a workflow, before and after | |
| --- | --- | --- |
| the heap's profile samples every 4 MB, and not every 512 kB | 56.0, 54.6; 59.0, 57.9 | Tracing those stacks was 0.9% of the real leader's thread |
| an effect has room for its first follower, the memory of steps is used again, the next seal's room is prefetched, and so are an index's next probes | 54.6, 55.1; 57.9, 55.5 | Each was 0.5 to 0.7% of the profile, which is too little to time alone |
| a profile-guided build | 60.4, 59.0 | Left out. It takes ten minutes of CPU |
| no collections at all | 48.7, 47.9 | The bound for any tuning of the collector |
| no prefetching at all | 57.6, 81.5 | |
| a load for a span's first line, and `PREFETCHT0` for the rest | 57.6, 63.8; 59.1, 63.3 | Left out |
| a load for every second line | 57.6, 63.1; 59.1, 65.1 | Left out |
| only `PREFETCHT1`, `T2` or `NTA` | 59.5 against 61.8, 61.5 and 62.4 | Left out |
| `PREFETCHT1` for all the lines, and then the loads | 0.94 to 1.01 of the time in nine pairs, and 0.98 at the mean | Left out, as too near the noise. It is worth a quiet machine |

**The thread waits for memory.** A commit prefetches about 700 cache lines, in over 100 places. A seal's room has 100 when it is filled and 115 at its verdict, effects 95, submissions 85, and the entry 47.
Those are mostly fields that are not set: an effect with its links takes 1,040 bytes, and a submission 648. The rules read them to see that they are empty, so only other rows would help.
Behind a full lane a seal is also decided twice, which was a tenth of the real leader's thread. To queue it before the gate would change decisions, and was not tried.

| three runs, in turns | the thread, µs | of the steady figure | the process, µs |
| --- | --- | --- | --- |
| steady | 59.5, 56.4, 60.1 | | 84, 80, 85 |
| a full lane, with 8,000 to 16,000 seals waiting | 69.4, 67.8, 80.1 | 1.17, 1.20, 1.33 | 98, 102, 112 |
| a backlog of 300,000 | 97.8, 82.0, 96.4 | **1.64, 1.45, 1.60** | 195, 162, 186 |

**So the backlog still misses 1.25.** On a simulated clock the thread never lags, so that tape drains at 25,600 a second with up to 52,000 seals waiting. Checkpoints take 8% of it, for 2, and seals that are woken 16%, for 3.

Against 01e99e32, each build replayed its own tape of 440 commits a second, while the host withheld much of the machine. 30ebb663 itself has no `tape`. **The quarter is still missed.**

| six pairs | the thread, µs | the process, µs |
| --- | --- | --- |
| 01e99e32 | 190, 185, 364, 276, 252, 165 | 293, 285, 527, 398, 370, 257 |
| now | 55, 83, 115, 136, 75, 61 | 76, 112, 159, 179, 103, 84 |
| the ratio | 0.29, 0.45, 0.32, 0.49, 0.30, 0.37 | 0.26, 0.39, 0.30, 0.45, 0.28, 0.33 |

## The attempt to break it

A tester read the rooms, the deferred locks and the summed escrows, and found nothing that outlives a room, and no cache that can change a decision.

- **Rooms.** With each room wiped as it is freed, 1,800 seeds with chains, promises and mixed features passed.
- **Level 5.** The simulator of 0.4.0 ran about 1,400 seeds, and this build applied the orderer's entries from each, up to any restore. Every row and reply was compared after each entry. Attempts' rows differ in their bytes and decode alike, and a step of a replay has one more field, `promise_is_open`. Nothing else differs. That reaches far more rules than the one loaded upgrade of CI, and takes three minutes.

Another tester followed each use of the steps' reused memory and of an effect's first follower, and found no alias that outlives either. A checkpoint encodes a row before its end frees anything.
With both overwritten as they are freed, and a check that no two rows share steps, the short tests of `txn`, `submissions`, `outbox` and `home` passed.
