# Past one thread

## The problem

`growth.toml` asks for 30,000 workflows a second. One cluster takes 8,000 to 10,000, and the limit is the state machine's thread
([scaling.md](scaling.md)), which would have to spend no more than 33 µs on a workflow. The starting design had two steps for this day: move effects
out of the ordering group, and then partition the order. We built a form of the first and raced it, and measured the best that either could give.

**It is 1.5 times as quick where we needed 3 to 4, and it is not kept. 30,000 a second is still missed.**

## What was built

The first step as written moves payloads to other logs. But **with every payload emptied** the thread takes 79.1, 77.7 and 74.5 µs a workflow, against
82.6, 74.9 and 81.3: no gain that we can tell from the noise. So we moved the work and left the bytes (48bab2c, aa38298, e8d0231).

- **The ordering thread** keeps tries, claims, resources and outcomes, and decides.
- **The desk**, on a second thread, keeps the outbox: rows, lanes, queues, jobs, reports and their checkpoints. It sends every reply, so encoding leaves too.
  It takes memos, 24 or so at a time, and leaves notices: a posting is answered, a write is delivered, an effect is parked.
- **A third thread** decodes ahead, when several entries are waiting.

Notices are read only where the log says: at the end of an entry, and before a command such as a read or a look. So the ordering thread sees a report as
if it came later in its entry. For backlogs and concurrency it keeps an upper bound, and waits for the desk only when that does not settle the question.
No reply depends on the threads' timing, and an entry of under 64 commands uses one thread.

There is **one desk, and not one for each shard of the workflows**. Effects do not divide that way: a record's lane joins different workflows, a mail follows both its
booking and its subject's last mail, and a service's concurrency is one count. Nor would more desks help yet, since the ordering thread spends only 5% of its time waiting for this one.

We did not build parallel phases with a serial fallback, as in Aria. The revenue account is in 78% of the workflows, and in three commands of each, so we expected most of the work to fall back.

## The race

    git checkout e8d0231    # or 586c001
    go test ./internal/txn -run '^$' -bench SteadyState/growth -benchtime 1x -task-entries 8

One thread is 586c001, which adds only the benchmark. The builds ran in turn, three times, on 4 cores of a shared machine whose load average was 12 to 31.
Figures are µs a workflow, and the last two columns are medians. The busiest thread's time includes its spinning. Eight entries are given at once, as to a leader that is behind.

| stream | build | wall time | busiest thread | process |
| --- | --- | --- | --- | --- |
| **growth**: 30,000 a second | one thread | 128, 132, 122 | 128 | 205 |
| | desk | **87, 86, 84** | 79 | 212 |
| the same, with an outbox that keeps 500,000 rows in memory | one thread | 96, 109, 107 | 106 | 181 |
| | desk | **71, 75, 68** | 67 | 185 |
| | desk, an entry at a time | 89, 76, 78 | 75 | 189 |
| **batched**: entries as large, but the state of 3,000 a second | one thread | 83, 75, 82 | 81 | 119 |
| | desk | **52, 55, 47** | 51 | 133 |
| | desk, an entry at a time | 59, 64, 55 | 57 | 132 |
| **tidewater**: 3,000 a second, an entry at a time | one thread | 65, 75, 64 | 65 | 97 |
| | desk, whose entries are too small for a second thread | 75, 73, 73 | 73 | 108 |

Growth is Tidewater's main shapes with ten times the rate, gateways and keys. It is measured for 6 s after 10 s, so only a third to a half of its shelf is full, which flatters both builds.

One profile of the fourth row shows what is left. The ordering thread has 69 µs, and no large part: seals 19, finding and opening tries and their postings 12,
checkpoints 10, notices 9, waiting for the desk 4, queries 3. The desk works for 37 µs, so **it too is over 33**, and spins for 10. Decoding takes 7.

**As a cluster**, on the same 4 cores, with `sluice bench workloads/tidewater.toml --scale 0.2 --for 40s` and seeds 1, 2 and 3:

| | added wait, p50 in ms | p99 | the runtime's CPU per commit, ms |
| --- | --- | --- | --- |
| one thread | 12.1, 10.9, 11.0 | 31, 24, 27 | 3.01, 2.90, 2.96 |
| desk | 11.7, 11.0, 9.7 | 43, 25, 21 | 3.03, 3.01, 2.79 |
| desk, with its threads forced on for every entry (seed 3) | 16.3 | 45 | 3.89 |

At that load the threads are hardly used, and cost nothing that shows. **No cluster was run at its limit**, so the 1.5 is the benchmark's alone.

**It gave the right answers.** Those runs had 0 violations, and so had `failover.toml` at a tenth of its scale with the threads forced on. The tests of `txn` pass with the race detector and
with no script changed. The simulator passed 3,600 seeds on one thread, and 300 more in which the machine that every replica is compared with had two.
The benchmark checks its replies against those that one thread recorded. One test fails, and rightly: `TestTheStateMachineHasNoIOClockOrGoroutine`. The mutants were not run.

## What a partitioned order could give

Nearly every workflow would span partitions. Of 300,000 drawn from `tidewater.toml` (`growth.toml` is within a point):

| resources are placed | span groups | groups per workflow | the busiest group is in |
| --- | --- | --- | --- |
| by service: inventory, ledger | 83.4% | 1.83 | 100% |
| by prefix, in 6 groups | 100% | 3.74 | 100% |
| by hash, in 2 | 86.2% | 1.86 | 97% |
| in 4 | 97.6% | 2.72 | 90% |
| in 8 | 99.5% | 3.30 | 85% |

But a group does only its own part of a workflow. So we gave today's state machine one group's share of the growth stream, by hash (the streams of cfdf55a, with the larger outbox).
Each part commits by itself, with **no agreement between groups**, and does not wait for the others' postings. That would be wrong, so these are floors and not a design.

| groups | the revenue account's group, µs for each workflow of the cluster | another group |
| --- | --- | --- |
| 1 | 96, 109, 106 | |
| 2 | 73, 67, 66 | |
| 4 | 33, 34, 36 | 16, 17, 16 |
| 8 | **26, 24, 23** | 8, 8, 8 |

## Wrong guesses

- **That the gap was three times.** That came from the state of 3,000 a second. At 30,000 the live heap is 740 MB in place of 100, a workflow takes 128 µs, and the gap is nearly four.
  About 20 µs of it goes if the outbox keeps 500,000 rows in place of 50,000, and so does not spill to Pebble on an ordinary day. We did not try what that does to memory in an outage.
- **That both builds could replay one stream.** A seal that overtakes a report may wait where it did not, and from then on every position differs. Our first figures were of reports that matched
  no effect, and were thrown away. It also means that old and new replicas could not share a log, so there would be no rolling upgrade.
- **That decoding on another thread gives nothing** ([state-machine-cost.md](state-machine-cost.md)). With entries this large, eight at a time are some 10% quicker than one at a time.

## What 30,000 a second would take

- **About eight groups.** Four are at 33 µs before any agreement. Eight leave the busiest thread three quarters full, which is too little slack to heal or to hold a p99 of 50 ms.
- **The revenue account split among them**, which its credits allow, since they commute. Its group does three times the work of another.
- **Agreement between groups for 99.5% of workflows**, with deadlocks, leases and repairs across them. That is a new `txn`, and it puts a second round inside the hot record's turn ([one-log.md](one-log.md)).
- **More machines.** The state machine with its collector and Pebble takes 180 to 210 µs, or about six cores of every replica at that rate, before Raft and the network.
  Four gateways of 4 cores held 6,000 a second, so some twenty would be needed.

## The choice

One thread stays. The desk might lift a cluster to 12,000 or 15,000 a second, which no workload of ours asks for: Tidewater needs 3,000, and growth is out of reach either way.
For that it costs 600 more lines, a state machine with threads in it, a log that older replicas read differently, and about a tenth more time on the thread at today's load.
If a load between those two appears, start from e8d0231 and run it on separate machines. For 30,000, go straight to the partitioned order, or give
businesses that share no resource a cluster each.
