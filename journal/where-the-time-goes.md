# Where the time goes

One table for the main job at full size, made before choosing what to speed up, and again after each big change.

## Before any speed work, at ac3f8d8c

`sluice bench workloads/real-day.toml --profile` ran whole, for 120 s at 3,000 workflows a second, on one otherwise idle AMD EPYC VM of 32 cores with PostgreSQL 15. A link's round trip was 1.4 to 1.5 ms.
It ran three times, in turn with 0.4.0. No run had a violation, or a failed workflow. Lists give the three runs in order, and times are in ms.

| added wait | the limit | median | p90 | p99 | mean in the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| start: the submission and its grant | 5 | 14, 11, 11 | 28, 21, 20 | 50, 42, 34 | 17, 13, 12 |
| the first run's calls | 11 | 34, 27, 26 | 58, 38, 35 | 104, 57, 46 | 210, 142, 96 |
| repairs, with their queues | 0 | 0, 0, 0 | 12, 10, 9 | **4,267; 3,208; 2,765** | **32,872; 9,604; 6,312** |
| the last seal's commit | 15 | **70, 57, 56** | 108, 82, 78 | 230, 123, 173 | 349, 46, 46 |
| **all** | **31, and about 60 at p99** | **126, 100, 96** | | **4,578; 3,258; 2,827** | |
| all, in 0.4.0 | | 106, 95, 94 | | 3,933; 3,351; 2,821 | |

The host kept the VM's cores waiting for 163, 66 and 18 s in these runs, and for 59, 43 and 12 s in those of 0.4.0. The figures rise with that time in both builds, so three pairs do not show a cost of the fixes for wrong answers. They do not rule out one of a few ms.

**The limit** counts the round trips of a `ship` that nothing can overlap, at 1.43 ms, and flushes at 0.5 ms. It leaves out all CPU.

- Start: 3 round trips and a flush. The caller reaches the leader through a gateway, a follower stores the entry, and a worker hears of it.
- Calls: 8. Four calls need an answer from a database or a service, each by way of a gateway.
- Commit: 9, and 5 flushes. The seal is logged and sent to the relay in 2.5. The lane locks, prepares, commits and ends the subordinate in 4. The verdict is logged and reaches the caller in 2.5.
- The p99 is an estimate. The top manifest gets 34 overwrites a second. At the least turn, of about 11 ms, it would be busy 37% of the time, and its slowest would wait about three turns.

So the median is three times its limit, and the p99 about fifty times.

### What the machine did meanwhile

| measured over 50 s of the load | how | runs |
| --- | --- | --- |
| all cores: computing | `/proc/stat`, user time | 42, 44, 44% |
| in the kernel, mostly sending | system time and interrupts | 19, 20, 21% |
| waiting for the disk | iowait | 1.9, 1.4, 1.3% |
| idle | | 32, 34, 33% |
| withheld by the host | steal | 5.3, 1.2, 0.7% |
| **the leader's applying thread: busy** | `ApplyInParts` in a profile of 20 s | **84, 82, 81%** |
| each follower's | | 76, 73, 74% |
| the lane's two sessions: computing | 1,300 samples each of `pg_stat_activity` | 27 to 31% |
| on disk | | 1 to 5% |
| **in a transaction, waiting for the relay** | | **40 to 51%** |
| between transactions | | 20 to 25% |

A commit costs 2.6 ms of CPU in the gateways, 1.6 in the three replicas, 1.4 in the workers and 0.3 in the stubs. The two databases used 0.7 ms for each, with their set-up.

### Why the last were last

They waited for others. Of the slowest 1%, 85, 100 and 99% were `ship-split`, which overwrites a manifest, and 98% of their wait lay between their first run and their last.
That is one row's queue, and it grows for the whole run: the longest waits were 75, 34 and 24 s. It has no slow machine, extra work or fault in it. `ship`, which shares no row that it overwrites, had a p99 of 235, 165 and 146.

### What follows

1. **The p99 is one row's turn.** It must stay under 29 ms, and the median commit alone takes 56. So the workflows must coordinate in fewer steps, and more cores would not help.
2. **The applying thread is nearly full at 3,000 a second,** at 270 µs for each workflow in the leader and 245 in a follower. A replay of a recorded log had given 155. It would be full at about 3,700. Every turn of the row passes that thread twice, so its queue is part of the first point.
3. **The lane waits more than it works,** for round trips and for its relay.

## After the rebuild of the replicas and the lane, at 6ca3729f

The same command and kind of machine, with no profile, three times in turn with 0.4.0. No run of this build had a violation or a failed workflow. Chains were off.

| added wait | the limit | median | p90 | p99 | mean in the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| start | 5 | 7.0, 7.1, 7.3 | 9, 9, 10 | 13, 13, 13 | 8, 7, 8 |
| the first run's calls | 11 | 16, 17, 17 | 24, 24, 24 | 30, 30, 31 | 22, 21, 19 |
| repairs, with their queues | 0 | 0, 0, 0 | 7, 7, 7 | 41, 43, 56 | 122, 127, 424 |
| the last seal's commit | 15 | **32, 32, 34** | 39, 40, 44 | 55, 56, 68 | 136, 153, 341 |
| **all** | **31, and about 60 at p99** | **56, 57, 59** | | **113, 115, 202** | |
| all, in 0.4.0 | | 67,225; 88; 89 | | 151,184; 1,680; 1,090 | |

The host kept the cores waiting for 2, 2 and 7 s in these runs, and for 654, 9 and 23 s in those of 0.4.0. So 0.4.0's first run, in which 2,323 workflows failed, says only that it collapses on a starved machine. This build has not been timed on one as starved.

| | this build | 0.4.0's last two runs |
| --- | --- | --- |
| `ship-split`'s p99, ms | 176, 165, 507 | 3,253; 3,379 |
| `ship-hot`'s p99 | 804; 809; 1,225 | 1,413; 1,342 |
| the longest wait | 2,719; 2,003; 4,377 | 6,363; 6,352 |
| the release lag's p99 | 22, 22, 23 | 39, 43 |
| the runtime's CPU for a commit, ms | 2.70, 2.70, 2.86 | 4.00, 4.06 |
| of that, in the replicas | 0.77, 0.77, 0.81 | 1.47, 1.51 |
| the leader's applying thread, by the clock | 163, 164, 173 µs; about half busy | |

### What follows

1. **The third run missed 200 ms.** Half of its slowest 1% were `ship-hot`, which waits while a repair of `rebalance-hot` asks its model again. In the others most were `ship-split`.
2. **The commit is twice its limit, and is still most of the median.** It is round trips, so [separate machines](two-databases-apart.md) make it longer, and the popular row's turn with it.
3. **The leader's thread takes three times as long live as in a replay,** mostly for [cold caches](lean-submissions.md). That should shrink as entries grow, but 12,000 a second needs under 60 µs, and nothing has shown that.

## After the work for long links, at 031d2d3b

The same command, three times in turn with 0.4.0, with chains off. No run of this build had a violation or a failed workflow.

| added wait | the limit | median | p99 | mean in the slowest 1% |
| --- | --- | --- | --- | --- |
| start | 5 | 7.1, 7.1, 7.1 | 13, 13, 13 | 8, 7, 8 |
| the first run's calls | 11 | 17, 17, 17 | 30, 30, 31 | 20, 22, 21 |
| repairs, with their queues | 0 | 0, 0, 0 | 41, 38, 38 | 168, 116, 107 |
| the last seal's commit | 15 | 30, 30, 30 | 55, 51, 53 | 293, 125, 179 |
| **all** | **31, and about 60 at p99** | **55, 55, 55** | **123, 106, 111** | |
| all, in 0.4.0 | | 37,249; 89; 92 | 125,827; 2,721; 2,208 | |

| | this build | 0.4.0 |
| --- | --- | --- |
| seconds for which the host kept the cores waiting | 25, 7, 66 | 235, 7, 15 |
| `ship-split`'s p99, ms | 168, 145, 144 | 145,698; 4,973; 9,753 |
| `ship-hot`'s p99 | 1,270; 691; 820 | 44,362; 1,756; 2,225 |
| the longest wait | 3,926; 2,634; 1,544 | unbounded; 9,524; 17,697 |
| the runtime's CPU for a commit, ms | **3.13, 3.14, 3.05** | 5.79, 4.02, 4.06 |
| the leader's thread, µs | 150, 149, 151 | |

1. **The p99 held in all three runs, but the CPU rose to 0.77 of 0.4.0's, where the aim is 0.7.** The likely causes are [more threads](threads.md#generous-while-the-machine-is-idle) and the followers' slices. The rule for threads was narrowed afterwards, and that has not been timed.
2. At this rate the leader's thread takes 150 µs a workflow, and at 12,000 about 72. So its cost at a light load says little about its ceiling.
