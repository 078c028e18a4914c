# Refusing an overload with no setting

**The aim.** Offered twice its capacity, Sluice commits at least 90% of that capacity. Work that was let in keeps a p99 of 1 s, and waits are normal within 8 s of the last refused caller getting in or giving up.
A stall of a second draws no refusal, and patient callers get in roughly in the order in which they came.

**The result.** A gateway admits Begins at a rate that steers the delay of a probe to 40 ms, and refused workflows keep their places in one queue. That beat CoDel and a gradient limit.
It keeps callers in order, draws no refusal after a stall, and fails no workflow in `surge.toml`. A gateway that is short of CPU also has a ceiling from its own cost, and then just keeps the p99.
**When the leader or the whole machine is short, the p99 is missed,** at 3 to 7 s, and at 10 s with real databases.

This entry has five rounds, the latest first. The [first two](#the-first-two-rounds) made a gateway survive an overload. Their admission rules are gone, and the rest of their work stands.

## The fifth round

All runs had four cores of a machine with a load average of 40 to 80 on 32, and a core's speed varied by a fifth. Every run in a table had 0 violations and lost no lease.
`overload.toml` was cut to 12, 28 and 16 s. Commits are from 10 s into the surge to its end, and waits are from the Begin that was admitted. We ran no new ramps for the capacities.

**The gateway's ceiling, at 0.94,** committed 888 and 1,086 of the 1,856 a second that were offered, with a p99 of 779 and 995 ms. The median wait was 16 ms within 6 s of the last caller's giving up.

### Submitted workflows

A refused Begin of a submitted workflow logged a Release, a Take and a grant, and came again within 2 s. So a backlog took capacity in proportion to its length.
Now the backlog stays in the log. A gateway with a limit holds Takes back and bounds their grants, and a granted workflow's Begin waits for up to 8 s.

`real-day.toml --scale 0.3` offered 900 a second for 45 s. Those cores had carried 510 with no limit. One run each:

| | commits/s, seconds 20 to 45 | commands logged | all had ended after, s | p99 with the backlog's wait, s | without it |
| --- | --- | --- | --- | --- | --- |
| before | 458 | 437,459 | 90 | 50 | 14.0 |
| **the backlog stays in the log** | 542 | 265,580 | 77 | 32 | 10.6 |
| the same, after other changes to the lanes | 661 | 272,244 | about 66 | not noted | 10.2 |

Only a longer wait for Begins would have needed no change to the log. But a Take gets up to 1,024 grants, so the whole backlog would still have moved to the workers. We did not build that.

**Admission control does not see a full lane.** In each of those runs thousands of attempts aborted in one or two bursts, and the open attempts fell, which raised the rate.
We take that for a lane that overflowed, but did not trace it. A gateway that joins during a backlog has no limit yet, so only its workers' slots bound its first wave.

### A ceiling from the leader lost its race

The leader's own CPU time cannot serve: with three replicas on a full core, the leader used about a third of it. So each replica said in its pings how much of its cores any process used.
A gateway took the larger of that and its own, and let its rate exceed its average by at most (0.94 / that)², but always by some least factor. That divides the leader's rate with no agreement among gateways.
It is in the commit `admission: a ceiling from the leader's idle time, for a race`.

Three cores could not overload the replicas' one, so three busy loops shared it. 1,920 a second were offered:

| one figure a run | commits/s | p99, ms | changes of leader |
| --- | --- | --- | --- |
| **no ceiling** | 992, 988 | 2,775, 6,019 | 1, 3 |
| a least factor of 1.5 | 691 | 565 | 0 |
| and expect no fewer open attempts than there are | 694 | 970 | 0 |
| and a factor of 2 | 976 | 8,748 | 1 |
| and accept a delay only once a fifth fewer are open | 870 | 1,936 | 2 |

Without the loops, at 3,200 a second, all four cores were full. No ceiling gave 1,510 a second and 4,820 ms, the second row 1,128 and 1,826, and the last 1,467 and 4,420. The lead stayed.

- **Idle time does not tell the leader's capacity,** since batches grow with the load. So the least factor is a guess at it. A low guess kept the p99 and lost 30% of the commits, and a high one gained little.
- **A limit that starts too low stays there.** The factor for open attempts works against growth, which by calculation leaves about 0.5% a second until the delay has been low for 7 s.
- **A spike can pass for a slow host.** In two of the three runs with a factor of 2, a gateway accepted 150 or 250 ms as its base, and let in a second wave. The rule that does so is still there.
- **A first wave can move the lead** although all replicas share one crowded core. In the run that we read, the leader took 181 ms to apply and a follower 7.

We would next let a low limit rise faster, and then try the factor of 1.5 again.

### Flooded workers in Python and TypeScript

Two workers were offered 2,000 a second for 15 s, on two cores with their whole cluster. One run each. Python logged no lost lease in the 55 s for which we watched, though its backlog had not ended.
TypeScript failed 7,814 workflows with an expired lease. It now starts at most 32 attempts in each turn of its event loop, and logged none in 65 s.

## The fourth round

### A ceiling from the gateway's cost

The delay shows a surge seconds after it was let in. A prototype admitted at a target share of the CPU over the measured cost of a workflow, with no queue and no probe. On one core it committed 882 and 912 a second with a p99 of 490 and 1,096 ms,
against 928 and 851 with 990 and 1,324. At a target of 0.8 it committed 736 with 202 ms. We added such a ceiling to the third round's rate. It also sets a limit as soon as a surge exceeds it.

One gateway had one core, and everything else shared three. The surge of `overload.toml --scale 0.58` was cut to 22 or 30 s. Waits are from the Begin that was admitted, for the whole run.

| one figure a run | commits/s | p99, ms |
| --- | --- | --- |
| no ceiling | 1,014, 942, 1,071 | 1,817, 1,133, 1,468 |
| work × 0.95 / busy, in the commit `admission: a ceiling in proportion to the idle time, for a race` | 711 | 680 |
| work × 0.95 / busy² | 1,031 | 1,428 |
| work × (0.92 / busy)², with a fifth of a workflow counted at its Begin, and not half | 835 | 801 |

We kept the last, with 0.94. The first row includes the end of the first wave, and ramps had given a capacity of about 950.

- **The cost of a workflow is no constant.** At 45% of its capacity the core was 55% busy, so a ceiling in proportion refused a third of what it could have done.
- **The whole p99 is the collector.** With `GODEBUG=gctrace=1` beside the probes, their mean was 1 to 10 ms between collections, and 50 to 400 ms in each, for 0.6 to 1 s in every 4 or 5.
  A gateway with one core has nowhere else to mark. So the two aims still pull against each other there.
- **The leader has no such ceiling.** Its core is 80 to 90% busy at 40% of its capacity.

### A limit that outlived its cause

The rate is a multiple of recent admissions. After a starved gateway or leader had recovered, it stayed under 140 a second for 10 to 25 s. Now, while probes are quick, a quarter more attempts may be open than were before the limit.
In the model, nothing is refused from 3 s after half a minute of starvation. We first also counted what was open during a surge, and callers then got in out of order in the troughs.

### The leases that were lost at five times the capacity

One run had lost 17,132 attempts with their leases, and another with the same seed none. Its workers had had two threads, on shared cores. We offered 4,640 a second for 25 s to two gateways on one core, with all 116 workers on half of another. One run each:

| | leases lost | gateways left | commits/s from second 25 to 55 |
| --- | --- | --- | --- |
| before | 340 | 1,644 | from 322 to 0, and none until second 90 |
| a worker that is behind does not blame its gateway | 296 | 22 | from 196 to 0 |
| **at most 32 attempts start in each lap of the worker's scheduler** | **0** | **0** | **475 to 574** |

**It was the worker that was overloaded.** It sent so little that the gateways had room, and let in whatever it began. Its own run queue grew until heartbeats were too late, and each lost lease started its attempts again.
Our first guess, that it lost the lease by leaving a healthy gateway, was wrong.

## The third round

**The problem.** The controller had 31 constants, with the pause between probes, and nobody could say what it would do. It put newcomers first, so a patient workflow could wait for most of a minute.
An injected delay of 0.2 s once made it refuse work for 41 s at 300 workflows a second.

### The race

All designs read the same probe, and heartbeats wait for none of them. The rivals are in the commit `admission: CoDel and a gradient limit as rivals, for a race`.

- **CoDel**, as servers use it: refuse every Begin while no probe of the last 500 ms has taken under 40 ms.
- **A gradient limit** on the open attempts: Gradient2 from `platinummonkey/go-concurrency-limits`, with a tolerance of 1.5, a smoothing of 0.2 and a queue of the limit's square root. We tuned neither rival further.
- **A rate that follows the delay**, which starts on CoDel's condition.

The model has three seeds each. The real runs are one each, side by side on a 32-core VM: `overload.toml --scale 0.8 --gateways 1 --pin gateway=0`, about 2.7 times what that core could commit.

| | model: share of capacity | refusals after a stall of 1 s at 0.8 of capacity | real: commits/s | the worst and best 5 s | p99 from 10 s into the surge, ms | pairs of callers that got in out of order |
| --- | --- | --- | --- | --- | --- | --- |
| the old controller | | | 897 | 740, 990 | 1,833 | 1% |
| CoDel | 0.93 to 1.05 | 578 to 615 | 991 | 600, 1,650 | 7,787 | 24% |
| gradient limit | 0.46 to 0.49 | 0 | 766 | 430, 1,330 | 557 | 13% |
| **rate** | 0.99 | 0 | 895 | 690, 1,150 | 1,569 | 0% |

A pair counts if both were refused and they arrived 2 to 6 s apart. The callers gave up after 10 s, which flatters the old controller's order.

**Both standard designs assume that a request's cost follows its admission at once.** A workflow lives for 7 s, and most of its cost comes last. CoDel therefore lets everybody in for seconds and then nobody,
and it never accepts a slow link: a lasting delay of 200 ms drew 375,000 refusals in the model. The gradient limit moves with every probe, long before its last move is felt, and cuts far too deep.

### The design

`internal/gateway/admission` has one file for each of these.

- **`delay.go`: when there is a limit.** No probe of the last 500 ms was quick, as in CoDel. The queueing must be over 40 ms if new workflows are surging, and otherwise over 100 ms. It must also be above the largest recent jump, since a queue builds up and a stall comes all at once.
- **`limit.go`: the rate.** It is the average rate of admissions, raised or lowered by how far the delay is from 40 ms, and lowered while more attempts are open than usual. A delay of up to 250 ms that fewer attempts do not shorten is accepted as the host's.
- **`queue.go`: who gets in.** A Begin waits for up to 250 ms, in the order of its workflow's first Begin. If it is then refused, its hint is when its turn should come.

It has **22 named constants in place of 31**, and about as many lines. Retry slots, the doubling of hints, the share for spare capacity and the grace after a stall are gone.
**The count of all limits and queues is still 24**, since the queue took the place of the retry slots. The scheduler's starved mode stays, because it is what [keeps leases](#a-starved-gateway-under-a-flood) under the audit's flood.

### The figures of the third round

Three runs each on a 32-core VM, side by side with the old controller, with 0 violations. A core's speed varied by a third between runs, so compare within a row.
Ramps with no limit had committed about 950/s through one gateway core, and about 2,000/s through one core for all three replicas.

    sluice bench workloads/overload.toml --scale 0.58 --gateways 1 --pin gateway=0
    sluice bench workloads/overload.toml --scale 1.2 --gateways 2 --pin replica=0

Each cell has the old controller's figure, and then the new one's. Commits are from 10 s into the surge to its end. Waits are counted from the Begin that was admitted.
The last column is from the last refused caller's getting in or giving up to the end of the last second with a median wait of over 50 ms.

| limit, offered | commits/s | new over old | median wait, ms | p99, ms | p99 from 10 s into the surge | normal after, s |
| --- | --- | --- | --- | --- | --- | --- |
| gateway, 1,856/s | 950, 776 | 82% | 562, 339 | 1,954, 2,105 | 2,043, 2,173 | 0, 0 |
| | 1,055, 970 | 92% | 864, 677 | 2,834, 3,363 | 2,218, 1,711 | 10, 8 |
| | 787, 683 | 87% | 607, 362 | 2,175, 1,456 | 1,957, 1,174 | 17, 12 |
| leader, 3,840/s | 1,896, 1,645 | 87% | 284, 325 | 5,739, 4,275 | 3,336, 971 | 10, 6 |
| | 2,469, 2,152 | 87% | 420, 323 | 2,967, 7,163 | 3,058, 7,070 | 14, 11 |
| | 1,584, 1,392 | 88% | 377, 352 | 7,667, 4,895 | 3,916, 1,522 | 17, 8 |

The worst waits are in the first wave, which is let in before any delay shows. The new controller then leaves the core idle more often, and gives 40 to 70% more refusals, since early places get short hints.
**We kept it for its order and for its behaviour on a crowded host, and not for these figures.** We would next steer by the median of the probes, as the old controller did, since one collection raises their mean for long.

**`surge.toml`**, on the whole of that VM: three runs of about 265,000 workflows had **none failed** and 0 violations. They committed 6,353, 6,942 and 6,894/s at the height of the surge, and the longest that a workflow was kept out was 35, 23 and 28 s.
Of the pairs of refused callers, 7, 5 and 20% got in out of order.

**Stalls.** `workloads/extra/short-stalls.toml --scale 0.6` pauses the leader, a gateway or all replicas for a second, five times. It drew no refusal in one run at a load average of 80 on 32 cores, with the stricter target of 25 ms.
We have no run on a quiet machine. At load averages of 145 to 232 the host itself was the overload. Three runs then drew 46,000, 70,000 and under 1,000 refusals, and no workflow failed.
The old controller drew 91,000, 18,000 and 30,000, and failed 1,592 workflows in the first. In the model, neither a stall of a second nor a lasting delay of 0.2 s draws a refusal.

### What failed in the third round

| tried | what happened |
| --- | --- |
| to take any delay that outlasts 7 s of cuts for the host's | a first wave lasts as long. With the replicas on one core the rate then rose tenfold, 31,000 attempts were open at one gateway, and the p99 was **26 s**. Now fewer attempts must be open too, and a trough is filled more slowly |
| a target of 25 ms | the p99 from 10 s into the surge was 1.0 to 1.2 s, but it committed only 78 to 85% of what the old controller did beside it, in three pairs. It also refused 1,000 Begins during a drain that the old one took |
| a target of 15 ms, and a limit at the first sign of a surge | **the only setting that met the p99**, with 827 ms at a gateway and nearly, with 1,108 ms, at the leader. But the gateway committed 667/s, about 70% of its capacity |
| a limit at the first sign of a surge, with 25 ms | the whole run's p99 was 1,193 and 1,531 ms. Without it, one run had 1,199 |
| a target of 60 ms, to win the commits back | two gateways committed 1,239 and 1,285/s, beside 1,645 and 1,563 for the old controller, so the target is not the cause. The model's test of a loss of capacity also fails with it |
| to tolerate 200 ms without a surge | in the model, the loss of four fifths of the capacity drew no refusal for over 2 s |

**On one core, no setting gave both 90% of the capacity and a p99 of 1 s.** A workflow makes about a dozen trips, and for about a second in every six a probe takes 200 to 400 ms, which the second round traced to the garbage collector.
Only idle time shortens that. We chose the higher target, since it also decides how readily a crowded host draws refusals.

### Order at the other bounds

A gateway's `max_open` and a token's now have the [waiting list](deadlocks.md#waiting-lists-at-the-bounds) of the log's bounds, by the same code (`wire.WaitingList`). A dry account's queue has no set limit, so its length
at the first refusal serves as one. Tests show the order at each (`TestACallerThatWasRefusedAtAGatewaysBoundGoesBeforeLaterOnes`, `dry_account_queue_has_a_waiting_list`). None was measured under load.

### The audit's own client

The plan `hangups` had failed once with lazy claims and seed 321656, and that record was lost. On the old code, the seed failed again in one run of three, at a load average of 115, and gave no wrong answer.
The flood's worker lost its lease, while the other workers kept theirs at both gateways. Its own log stood still for 0.5 to 0.8 s at a time, and it started 20 workflows in two seconds where 1,200 were due. **That is F23, a late client.**

Most of that client's work was its Aborts over HTTP. They were given a process of their own, and heartbeats went ahead of a stream's other unsent requests. The flood then held its 600 Begins a second throughout. Both changes have since been [taken back](bugs/weakened-flood.md).

| tried | what happened |
| --- | --- |
| the stream on a thread of its own | no lease was lost, but the flood fell to half of its rate, and the threads' wake-ups filled the pipe by which Python learns of SIGTERM |
| the Aborts in another process | six runs on five shared cores lost no lease. In one, that process fell so far behind that every Abort timed out before its answer was read, and the run did not drain |
| **and it starts 32 requests in each turn of its loop** | on five cores, ahead of other work, `surge` passed with seeds 978194 and 716774, and `hangups` with 321656 and 978194. Without that priority, at load averages of 154 to 176, both plans lost leases in the one run of each. In that `surge`, light workers lost theirs too, and a fault of 12 s took the harness 17 |

## The first two rounds

**The aim then.** Offered twice its capacity, Sluice refuses the excess quickly, commits at least 90% of its capacity, and is back to normal within 5 s.
Only a count refused work, and its default was far too high ([scaling.md](scaling.md#the-first-round)). It was worse than slow. With both gateways on one core
and nothing refused, 600 to 1,050 workflows/s became **70 to 220 commits/s**: heartbeats were late, workers changed gateway 4,598 times, resuming their
tries was more work still, and 34,888 workflows failed with their leases.

**The result.** A first round ended that collapse, but on separate machines one gateway still had another ([scaling.md](scaling.md#too-much)). A second found two causes, and in our reproductions no lease
is lost any more. At about twice its capacity a gateway commits all of that capacity, and a leader 86 to 92%. Newcomers are all let in again within 5 s, but **waits take 6 to 12 s to be near normal, a miss**.
That was on one shared machine. On separate ones the collapse is gone too, but a gateway kept only 81 to 99%, and waits took 6 to 19 s ([scaling.md](scaling.md#the-last-round)).

## Why a gateway collapsed

We gave one gateway one core, 400 workers and 800 workflows/s, and then 3,600/s for 18 s. That alone did not do it. One run each, unless two figures are given:

| besides the surge | failed as `LEASE_LOST`, before | now |
| --- | --- | --- |
| nothing (1,100, then 3,800/s); half of the core; or a pause of 1 s | 0 | |
| few ports, and none reused. This was our first guess, but dialling took under 3% of the core | 0 | |
| 7,000 open files | 562 | |
| 7,000 open files, and a pause of 1.5 s | **7,152 and 13,464** | 0 |
| two cores that it shares with busy loops, 3,800/s, and that pause | 734 | 0 |

The fourth looked like the VM: the core was busy until after the load had ended, and most leases were reported lost only then. But commits fell to 200 to 700 a second, not to 27.
The VM's logs cannot show which cause was the greater there.

1. **The backlog stood in Go's scheduler and poller**, which have no bound and no priority. A heartbeat crosses them half a dozen times, and a new connection more often. A worker that hears
   nothing hangs up, which drops its tries and their requests to services, and must then get through the same queues to come back.
2. **Connections to services took every file.** Each request in flight holds one, idle ones were kept for each service apart, and a surge doubles both. A worker that had hung up could then not be
   accepted until the load fell. Nothing logged this, and cmux asks again at once when `accept` fails so.
3. **A stall excused the surge.** A delay that comes all at once was given three times its length to clear, whatever came in meanwhile. In one run refusals began only at 38,161 open tries.

## The design

**The gateway stays responsive whatever it has let in.** Admission is late by nature, so safety must not depend on it.

- **A turnstile** (`internal/turnstile`) starts at most 128 requests while one byte goes through a pipe, and so through the poller and the scheduler. The backlog waits there, in order. Heartbeats, refusals and
  the answers of services and of the leader do not. In the run with 38,161 tries open, three times what the core can serve, it lost no lease.
- **A budget of files** (`socket.Budget`): three quarters for HTTP/1.1 requests in flight, and an eighth for idle connections, which one service takes from another. The rest is left to workers.
- **Writes are shared.** A refusal waits up to 50 ms for another response to the same worker. So does any response but a heartbeat's, while the turnstile is crowded.

**Admission**, as it was until [the third round](#the-third-round):

- **The signal** is a logged command that does nothing, sent 50 ms after the last. It waits for the turnstile, a file, the line, the log and the state
  machine, and never for a record or a service. The least delay seen counts as distance. Up to 100 ms above that is accepted, and a limit steers to 55.
- **A probe that is still out counts**, every 250 ms, if the one before it took longer than that. See [below](#a-queue-so-long-that-no-probe-told-of-it).
- **Steer the open tries, not the rate.** A workflow that is let in now makes its demands for the next 7 s, but the work asked for now follows what is open now.
  The delay moves a limit, slowly. The rate is that limit over a try's measured lifetime, and less if too many are open or the delay is far too long.
- **There is no limit until a queue stands**: for a quarter to one second if the open tries have surged, and otherwise for two seconds at over 200 ms. A delay that comes all at once is an election
  or a pause, and gets three times its length to clear, unless more tries open than it explains or a later probe takes longer still. A delay that refusals do not shorten is a slow disk, and the limit is lifted.
- **A fifth of the rate is given out as appointments.** The hint is then the time of one, and a workflow that comes back after it goes before newcomers, whichever SDK sends it. Each refusal lets a workflow book 1.5 s further ahead,
  so those who have waited longest find a place. An appointment holds for 8 s. Without one, the hint grows from 0.25 to 8 s, and a retry takes only spare capacity.
- **A busy gateway says so** in its answer to a heartbeat, and workers then give it 2 s and not 1. Resumed tries are never refused.

## The figures

    sluice bench workloads/overload.toml --gateways 1 --pin gateway=0 --html gateway.html
    sluice bench workloads/overload.toml --scale 1.44 --gateways 2 --pin replica=0 --html leader.html

Everything else had ten other cores, on a machine with a load average of 12 to 25, where **a core's speed varies by a third between runs**.

**Capacity**, from one run each of a rate that rose every 16 s. The gateway kept up with 1,600/s, and committed about 1,600 when offered 1,800. The replicas kept up with 2,100/s, and took 2,400 with a growing wait.

Three runs each of the final code, with 0 violations, no lease lost and no worker changing gateway. Commits are from 10 s into the surge to its end. The waits are medians, in ms, of workflows that were
let in at once, by when they arrived.

| limit, offered | commits/s | of capacity | worst 5 s | refusing after | wait at first | meanwhile | 0–5 s after | 5–10 s | 10–15 s | newcomers refused, 0–5 s after | 5–10 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway, 3,200/s | 1,894 | 118% | 1,490 | 4 s | 19 | 1,189 | 900 | 74 | 13 | 11.5% | 0 |
| | 1,862 | 116% | 1,430 | 4 s | 15 | 836 | 715 | 74 | 14 | 0 | 0 |
| | 1,690 | 106% | 1,405 | 4 s | 12 | 925 | 455 | 152 | 15 | 0 | 0 |
| leader, 4,608/s | 2,145 | 89% of 2,400 | 1,549 | 8 s | 17 | 1,422 | 101 | 37 | 23 | 2% | 0 |
| | 2,204 | 92% | 1,846 | 5 s | 12 | 466 | 277 | 196 | 19 | 0.1% | 0 |
| | 2,073 | 86% | 1,782 | 7 s | 13 | 1,322 | 81 | 46 | 20 | 0 | 0 |

Over 100% is shared writes and the varying core, so the gateway was offered 1.7 to 1.9 times what it did. Against the 2,100/s that they kept up with, the replicas committed 99 to 105%.
The median wait was under 50 ms after 12, 11 and 9 s for the gateway, and 6, 10 and 6 s for the leader. What was let in during the surge lives for 7 s, and most of its cost comes last.

**Only just too small.** In the model, offered 1.1 times its capacity for 40 s, the longest that a workflow was kept out fell from 37 s to under 20. More are refused once. A real gateway that was offered 2,200/s for 50 s, 1.4 times what it
committed, with a patience of 60 s, had a p99 of 37 s and a longest wait of 59 s. At 1,850/s, in one run each, the old code committed 1,237/s, failed 480 and had a p99 of 57 s.
The new committed 1,483/s, failed none and had a p99 of 29 s, but a longest wait of 54 s. **So waits are shared out better, but not bounded** while the backlog grows.

**No overload.** The first 82 s of `failover.toml` at full rate, with the leader killed and paused and a gateway killed, had no refusal and 0 failed, at a load average of up to 39.

## A queue so long that no probe told of it

The audit's F18: its `overload` plan once drew no refusal, although a Begin waited for 5.75 s on narrowed links. **Admission was at fault.** We ran that seed again and traced the door. The record passed, but only
by refusals during an earlier fault. On the narrow links there were again none:

| s since the links narrowed, about | the probe took, ms | open tries | pressure (a limit needs 1) |
| --- | --- | --- | --- |
| 0.6 | 499 | 184 | 0 |
| 1.7 | 1,053 | 306 | 0.12 |
| 3.3 | 1,592 | 325 | 0.25 |
| 9.1, when they were wide again | 5,681 | 324 | 0.38 |

Probes go one at a time, and each spoke for at most 250 ms, so that no single pause counts for much. **So the worse the queue, the slower the door.** Gaps that long also hid the surge, since the
average of the open tries had caught up with them by the next probe. We had also suspected the excuse for a stall, the rule for a slow disk, and a delay learnt as distance. None acted on those links, though
the first would have if the probe before had taken 62 ms instead of 63.

Now, after a slow probe, a Begin makes the door count the probe that is still out. Silence after a *quick* probe is still taken for an election. And a stall's excuse ends once a probe outlasts the stall, since a backlog that clears gets shorter.

At ca90a6c, with a load average of 20 to 23, seven runs of the plan in a row passed: seed 970893, and then six new ones. So did the only three runs before them, of a traced build.

| Begins refused | 970893 | 855470 | 411944 | 848727 | 958563 | 243889 | 764718 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `lazy` | 674 | 537 | 581 | 508 | 674 | 620 | 449 |
| of them, on the narrow links | 48 | 126 | 45 | 86 | 230 | 113 | 129 |
| `begin` | 1,301 | 972 | 706 | 1,255 | 701 | 1,515 | 1,601 |

With lazy claims the first refusal came 1.0 to 1.9 s after the links narrowed. The price is that refusals go on after they are wide again, for 1.7 to 3.5 s.
All of `failover.toml` at `--scale 0.4`, on four cores, set no limit and had 0 failed (one run).

We repeated both at f5b3780, after the turnstile had changed. Seven runs of seven passed (970893, 189839, 913783, 328726, 100213, 186351 and 447959), with 486 to 591 Begins refused under `lazy`,
24 to 151 of them on the narrow links, and 615 to 1,825 under `begin`. `failover.toml` again set no limit and had 0 failed.

The plan's other two faults drew nothing in the audit's record for another reason, it seems: **there is no limit below 256 open tries**. In our trace a delay of 370 ms stood for 6 s with about 190 open. We kept that floor, and the guarantee now names it.

## Two tunings for a quicker recovery, neither kept

One gateway shared a core with a busy loop, and everything else had three cores, at a load average of 8 to 26. `overload.toml` at `--scale 0.5` offered 1,600/s, about 1.6 times what it committed. Three runs each, in turn:

| | commits/s, from 10 s into the surge | the median wait was under 50 ms after, s | in the model |
| --- | --- | --- | --- |
| as it is | 1,020, 980, 896 | 2, 3, 4 | |
| steer to 30 ms, not 55 | 1,016, 962, 997 | 3, 4, 4 | 2 s sooner, but two tests fail |
| a surge counts from 17 ms, not 50; the brake from 100 ms, not 150; no faster growth when idle | 940, 742, 783 | 2, 5, 1 | the first refuses 1 s sooner; the second fails a test |

The second gains nothing, and the third costs 15% of the commits. Letting retries in only below half of the limit, not 0.7, changed no delay in the model, and kept a workflow out for 23 s.

At `--scale 0.65`, twice what it commits, **the aim is still missed**. The limit came 3 to 5 s into the surge. It committed 750, 970 and 999/s, and the median wait stayed under 100 ms only after 24, 6 and 7 s. The first of those runs had a probe of 2.9 s.

**What the model lacks is the garbage collector.** In the first run, which we read against `GODEBUG=gctrace=1`, the gateway marked for 0.9 to 1.3 s in every 6 to 11. All its probes of over 250 ms, but for that one stall, fell in or beside a marking.
In a trace at `--scale 0.5` the delay likewise rose to 500 ms about every 7 s, and was mostly under 80 between. So the door steers by collections, and the delay gives little warning: in that trace it went from 23 to 502 ms in a second.
We guess that the wait after a surge depends on when the next collection falls, and would next try to make marking cheaper, not to tune the door.

## What failed in the second round

| tried | what happened |
| --- | --- |
| the turnstile with the old target of 50 ms (18230bf) | a hiccup before the surge set a limit at 4,889 tries, and commits took 25 s to climb from 660 to 1,700/s |
| steering to 100 ms, with appointments at all times (593e3ed) | one run each: more commits, 1,949 and 2,424/s, but waits of 340 and 423 ms 5 to 10 s after the surge |
| raising an idle limit twice as fast | in the model, workflows of a minute swung for ever, with trips of 1.4 s |
| a floor under the rate during the first wave | changed nothing in the model |
| limiting the rate's growth by spare CPU | not built. Batching hides it: the replicas' core was 80 to 90% busy at 900/s, and took 2,400 |

## What failed in the first round

| tried | what happened |
| --- | --- |
| a hard limit: one in for each that ends | in the model, the first surge comes round as a wave. Offered ten times its capacity, commits swung from 0.24 to 1.84 of it |
| lift the limit if half the tries leave the delay over the target | in the model, a wave's trough passed that test, and the server drowned. The delay must also be flat |
| the least of three probes, over the target for a whole second, and no brake (d2eb67a) | it let real gateways stand at 180 ms for 9 s, and 17,376 workflows lost their leases. Now the probe also yields first, as a timer jumps Go's run queue |
| the same patience with a busy gateway (6fa75a8) | fine at twice the capacity. At five times workers changed gateway 3,960 times, and commits fell to 20/s. With `busy`, and a quicker start, none did, and 600 to 840/s committed |
| a quick start whether or not tries have surged (ffb0301) | a busy host's hiccups drew 9,382 refusals in `failover.toml`, and its p99.9 was 14 s |
| a target of 30 ms | on a host with a load average of 52, `failover.toml` drew 52,618 refusals. Nothing failed, but its p99 was **31 s** |

The last shows the price of putting newcomers first, before there were appointments. We have not repeated that run on so busy a host.

## The first round's figures

**Against capacity**, at ffb0301, when the target was 30 ms. Tidewater's mix at a steady rate for 35 s, on a quiet machine, with both gateways or all three replicas on one core.
Commits/s from second 10 on, in three runs; *italics* had no refusal. All had 0 violations, and no worker changed gateway or lost its lease.

| offered | 700 | 850 | 1,000 | 1,150 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| gateways | *688 / 684 / 697* | 770 / 829 / *840* | 792 / 904 / 914 | 751 / 876 / 958 | 701 / 888 / 869 |

| offered | 1,500 | 2,000 | 4,000 |
| --- | --- | --- | --- |
| replicas | 1,404 / 1,311 / 1,425 | 1,537 / 1,671 / 1,674 | 1,892 / 1,815 / 2,189 |

At 2,000/s the gateways committed more than at the highest rate that they took whole, and 89%, 98% and 91% of the most that they did at any rate. The worst 5 s, after
the first wave, had about two thirds of that. Replicas batch better the longer their queue, so they began to refuse well below the most that they can commit.

**A surge and its end**, with that round's last rule, on a shared machine whose cores' speed varied by a factor of two. One run each, with 0 violations and no lease lost.

    sluice bench workloads/overload.toml --gateways 2 --pin gateway=0 --html gateways.html
    sluice bench workloads/overload.toml --gateways 2 --pin replica=0 --html replicas.html

We also gave the pinned processes a `nice` of -10. The waits are the median, in ms, of workflows that were let in at once, by when they arrived.

| pinned | offered | commits/s meanwhile | wait before | meanwhile | 0–5 s after | 5–10 s | 10–15 s | newcomers refused, 0–5 s after | 5–10 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateways | 1,600/s | 434–673 | 19–53 | 29–1,474 | 11 | 14 | 48 | under 1% | under 1% |
| gateways | 3,000/s, for 35 s | 994–1,409 | 12 | 168–613 | 39 | 14 | 10 | under 1% | under 1% |
| gateways | 1,600/s | 1,379–1,683 | 10 | 41–509 | 20 | 10 | 9 | under 1% | under 1% |
| gateways | 3,200/s | 984–1,235 | 37–221 | 268–651 | 72 | 29 | 14 | 2% | under 1% |
| replicas | 3,200/s | 1,885–2,903 | 11–20 | 54–2,386 | 147 | 91 | 33 | under 1% | under 1% |

The last two rows are the file as it is; the others had 100 workers, and 280 to 400/s before and after. In the first, workers changed gateway 51 times.
**The fourth commits only about three quarters of what the third does**, two minutes apart. Its 6,000 refusals a second would take nearly a fifth of the core, and
its core was slower: it had refusals at 800/s, before the surge. So 90% is not shown for that rule.
The waits outlast the surge because what was let in lives for 7 s, and retries use the spare capacity for 10.

**No overload**, with that rule: the first 82 s of `failover.toml` at full rate had no refusal, 0 failed and a p99 of 473 ms. `disaster.toml` at 0.3 had no refusal and 0 failed.

## A starved gateway under a flood

The audit's F17 (`--plans surge`). Each gateway runs for 5 ms in every 205, on at most two threads, while 600 Begins a second come on one stream. Each refused one is followed by an `Abort` over HTTP,
which is sent again on a new connection after 1.5 s. Healthy workers lost their leases. **The gateway was at fault**, as traces of four gateways showed:

1. **Heartbeats wait in Go's run queue**, which reached 1,020 to 1,977 goroutines. One waited there for 4.6 s. With lazy claims, HTTP requests took 38% and 56% of the running time, besides
   accepting them. Accepting and parsing come before the turnstile, and a unary `Abort` never passes it. With claims at Begin, the timers that refresh open tries also weighed, and they do not pass it either.
2. **It keeps to one thread.** A process that is stopped uses little CPU, so `threads.Fit` takes it for idle. Three of the four never had two while starved, and the other gave its second up after 3 s.

Resumes follow the first silence, and then add to it. The harness is not the first cause: at a load average of 2 to 4 its flood never paused for over 0.41 s, and the silences were 6.1 and 8.0 s.
But once thousands of its Aborts are being repeated, it can fall behind too: in one record it read no answer for 20 s, while another worker was served.

### The first attempt

Nothing that we tried passed every time. **Only the second row was kept**, since it helps most and is five lines. A run has two records, and the silence is the longest while the gateways starve (limit 2 s):

| tried | load average | records that failed | silence, s | leases lost in each |
| --- | --- | --- | --- | --- |
| nothing | 2 to 4 | 2 of 2 | 6.1, 8.0 | 3, 3 |
| every thread for 10 s after a look that is over 50 ms late | 4 to 17 | 2 of 6 | 1.0 to 2.07 | 1 in one, else 0 |
| the same, traced | 4 to 5 | 1 of 2 | 1.2, 2.9 | 0, 1 |
| the threads, and a unary `Abort` passes the turnstile | 4 to 5 | 1 of 2 | 1.1, 1.5 | 0, 2 |
| the threads, a turnstile before HTTP is parsed, and 8 tasks a lap after a slow one | 17 to 22 | 0 of 2 | 0.7, 1.6 | 0, 0 |
| the same, traced | 17 to 19 | 2 of 2 | 1.1, 3.5 | 2, 1 |
| that, and Begins refused at once while laps are slow and crowded | not noted | 1 of 2, which did not drain | | 0, 0 |

Four more runs, of the last row with and without paced accepts, all failed. They ran at once, at a load average of 34 to 38, with heartbeats late before any fault, so they say little.

The threads help most, but only where a second core is to be had. Pacing HTTP seems to move the trouble: Aborts outwait their caller and come again, and the probe, which then waits longer too,
once said `busy` only after 9 s.

### The second: everything takes turns

Each of those paced some of the work, and the rest filled the run queue. A count of 128 is also wrong in such a process, where that can be several slices of work.

- **A process is starved for a second after a timer of 50 ms, or a lap, has taken over 100 ms.** Otherwise all is as before.
- **Then every source of work has a line at the turnstile**: requests on streams, accepting, unary requests (over HTTP before they are parsed), refreshes and deliveries.
  A lap starts one to eight of each, about a millisecond of work, and then the poller is asked again. In traces, the readers of streams and of the leader's replies mostly ran within 3 ms of a slice's start.
- **A request whose caller has hung up meanwhile is dropped** unparsed, if it waited for over 100 ms.
- **A connection that has been answered before goes first.** New ones get the places that are left. Accepting has its own places, so a worker's new stream does not wait for their requests.
- **Heartbeats are answered with `busy`** from the first stall.

Go's tracer takes about an eighth of the running time, and slows the rest, so we used it as a harder test. The silence is the flood's, and includes its own delays:

| | load average | records that failed | silence, s | workers that lost a lease |
| --- | --- | --- | --- | --- |
| before (d1292be, 3c122d3) | 5, 22 | 3 of 4 | 0.8 to 2.06 | 4 |
| one line for all HTTP requests, two a lap (c546a9a) | 14 | 0 of 2 | 0.9 | 0 |
| the same, traced | 19 | **2 of 2** | 3.3, 3.4 | 2 |
| kept connections first, eight a lap (f9880c8) | 16 to 18 | 0 of 2 | 0.9, 1.0 | 0 |
| the same, traced | 16 | 0 of 2 | 0.8, 1.0 | 0. One hung up, and came back in time |
| **with unary gRPC, and a line for deliveries (c20fe4e)** | 19 to 24 | **0 of 12** | 0.55 to 1.02 | 0, and no try was resumed |

The last row is six runs in a row, with the seeds 582799, 841554, 128873, 591760, 777362 and 187905. `overload`, `edges` and `callers` passed once each. A stalled worker lost its lease after 2.97 to 3.11 s.

**One line for HTTP was our wrong guess.** Once its wait passed the callers' 1.5 s, every request was given up and came again on a new connection, and the Aborts that were answered fell from 500 a second to
almost none. The other workers were still served, but the flood fell behind with its repeats and lost its own lease. With kept connections first, 500 to 600 a second are answered throughout.

We did not build renewal from the kernel's count of bytes received. A worker that hears nothing hangs up, so answers must get out anyway, and by gRPC those go through the scheduler. What renews a lease is unchanged.

**The cost.** Alternate runs of 3c122d3 and the new code, at a load average of about 20:

| | before | now |
| --- | --- | --- |
| `tidewater.toml --scale 0.4 --for 35s`: CPU a commit, ms | 2.58, 2.46, 2.51 | 2.62, 2.70, 2.48 |
| the same in the workers, which did not change | 0.84, 0.80, 0.82 | 0.85, 0.86, 0.81 |
| added wait at the median, ms | 10.0, 9.8, 10.0 | 10.2, 10.2, 9.6 |
| `overload.toml --gateways 1 --pin gateway=14`: commits | 116,993 and 108,900 | 109,237 and 110,679 |

In one more run of that overload, for 50 s, we logged each time that the gateway took itself for starved. It never did.

## Limits

- Refusals begin 3 to 9 s into a surge, and those who came in meanwhile wait longest.
- Nothing is refused while fewer than 128 attempts are open, however long the queue. Nor is it when a quick probe is followed by silence, as when no leader can be reached.
- A second stall, before the backlog of the first has cleared, looks like a queue that grows. In the model at 0.6 of the capacity, stalls of 1 and 2 s that are 0.3 s apart draw 7,040 refusals, where the old controller drew 4,654.
  With 1 s between them, or with one stall of 3 s, there are none.
- A host with several times more busy threads than cores is an overload, whoever owns the threads.
- Each gateway decides alone, and nothing makes their shares of a busy leader fair. Nor are callers kept apart. A place holds only at the gateway that gave it.
- While more is offered than can be done, the backlog of patient callers grows, and so does their wait.
- In the model, a disk that turns slow costs refusals for up to 20 s before it is accepted.
- A load that has just started is a surge, so a hiccup of the host in its first seconds can draw a few seconds of refusals.
- A slow service that holds three quarters of a gateway's files counts as an overload. One that answers nothing is held to a quarter of that, once its first requests have timed out. Connections of other drivers than HTTP/1.1 are not in the budget.
- Three replicas on one core once lost their leader in the first wave, at an earlier rule. No lease was lost.
- If a busy gateway dies, its workers take 2 s to leave it. One that stalled in the last second counts as busy.
- While a starved gateway has all that it can do on kept HTTP connections, new ones share [one place in each lap](bugs/new-connection-starved.md). Behind a flood of those, a caller may still be taken for absent.
- An HTTP client that closes its sending half is taken for gone if its request waits for over 100 ms in a starved gateway.
- A worker's new connection still waits to be accepted behind a flood's. TLS handshakes are paced only by the accepts, and unary gRPC is parsed before its turn. A flood of those was not tried.
- A heartbeat is read after what its own worker sent before it, and takes two slices of running time. A gateway that gets no CPU for a second is left, as a dead one is.
