# Sick nodes

**The problem.** A kill cost under a second, but a machine that only limped could stop the cluster for as long as it limped. At 300 workflows a second:

| fault | before |
| --- | --- |
| no gateway reaches the leader, though its followers do | no commit for the whole cut, and healthy workers lose their leases |
| the leader has 3% of a core | a third of the commits, and a median wait of 17 s |
| all that the leader sends is 200 ms late | it keeps the lead, and the median is 1.3 s |
| one gateway of three has 5% of a core | its workers stay, with a p99 of 30 s. Killing it gives 37 ms |

A leader handed over only if one write or task took a second, and a worker left only a silent gateway.
`gray.toml` at 0.4 of its scale never got over its first fault: the p99 was 51 s, and 204 workflows failed.

## What others do

| | how it decides | what we took |
| --- | --- | --- |
| etcd | Fixed timeouts. A leader whose disk delays its heartbeats loses an election. One that was stuck in a write has kept the lead and revoked every lease (its issues 13527 and 15247) | the disk counts. And the rival rule below |
| CockroachDB | A store sheds its leases if its I/O overload is above both a fixed threshold and a multiple of the cluster's mean (`allocator_scorer.go`) | a margin and a factor together |
| Envoy | It ejects a host that is unlike the others, but only up to a share of them, and for longer each time | at most half, and a probation that grows |

## The design

Every gateway pings every replica, on the connection by which it already heard who leads. A slow column of that table is a sick replica, and a slow row a sick gateway.
One rule judges both: over four times the others' delay, plus 25 ms, for a second. It replaces the leader's special cases for a stuck write and a stuck task.

| option | why not, by reasoning unless it has numbers below |
| --- | --- |
| a fixed limit, with no look at the peers | raced, and lost |
| time real work, such as admission control's logged probe | A follower does no such work, so there is nothing to compare with. And it rises in every overload |
| a process watches its own ticks | It sees starvation, but no slow or cut link. That would be a rule for each fault |
| followers forward a hidden leader's traffic | A second data path, which helps in one fault of four. Here a follower only says how many gateways reach it |
| each SDK times several gateways | The judgement three times over, a second stream for each worker, and nothing for `/ready` or deliveries. It would see a slow link between one worker and its gateway, which we do not |

- **A ping is timed from when it was due,** and its pauses are random. A starved gateway sends only while it runs, and would often be answered within the same 5 ms.
- **The gateway ends the old stream, and not the SDK.** Only it knows whether a call would be left in doubt. The SDK says `moved` once it has a better gateway, so a worker with no other is never thrown out.
- **A sick relay keeps the jobs that it has,** for the same reason. It gets no new ones, and loses its lanes at once.

## The race

All on five cores of a shared machine, with fresh seeds. No run had a violation or a failed workflow. The rival is 9246d3dd.

| no fault, 40 ms between all machines, 300/s for 25 s (one run each) | handovers | gateways found sick | p99 ms |
| --- | --- | --- | --- |
| against the peers | 0 | 0 of 2 | 1,065 |
| a fixed limit of 25 ms | 39 | 2 of 2 | 2,561 |

A higher limit would not save the rival: a starved leader's delay was only 45 ms when it handed over.

| one gateway of two is starved, at 600/s for 36 s (three runs each, in turn) | recovery ms | p99 ms | settled p99 ms |
| --- | --- | --- | --- |
| against the peers | 2,694, 2,906, 2,791 | 2,861, 3,095, **8,460** | 39, 30, **8,483** |
| a fixed limit | 2,780, 2,249, 2,373 | 3,068, 2,416, 2,666 | 31, 84, 49 |
| the first, but open attempts stay | 10,678, 7,003, 7,525 | 15,975, 6,860, 9,663 | 2,535, 64, 58 |
| the first, but deliveries stay | 5,004, 2,373, 2,934 | 4,918, 2,608, **8,327** | 223, 95, **8,350** |

So moving the open attempts is worth 4 to 8 s of recovery, and moving deliveries 65 to 180 ms of the settled wait.

**Two runs had a stall of 8.3 s that we have not explained.** In each the p99 was within 2% of the maximum, and nothing was handed over. That fits a freeze of the whole machine, workers included.
But we had not kept their logs. Two more runs of the first rule had settled waits of 58 and 76 ms, and a probe of the disk and the clock that ran beside them saw no stall.

With the inventory in PostgreSQL, at 300/s, the same fault took 1.7 s to recover from, and the settled wait was 75 ms (one run).

## What we got wrong

- **A fixed probation flaps.** A gateway with 5% of a core by a cgroup is quick once it is idle. It was well after 6 s, its workers returned, and it was sick 11 s later. The probation now triples at each relapse.
  Such a gateway is still tried again, and `/ready` passes in between.
- **A long probation could then leave nobody.** It ends when most gateways are out, and a replica on probation may still take the lead from one that is worse.
- **Load can pass for sickness,** since a leader does more than a follower. With 12% of a core for each replica, the lead moves once: the old leader is quick again, and so excuses the new one.
  We found no way to avoid that first move. At first a replica forgot its own excuse, and a script showed the lead going on round once it came back.
  With all three replicas on one core in `overload.toml`, the lead stayed, though a follower twice called itself sick for a second.
- **Raft gives a transfer up after 400 ms,** which is less than a slow link may need. The leader repeats it, for longer by twice its ping.
- **A test asked 24 random seeds to reach a path that one in twelve does,** and failed after a rebase. `TestWorkLeavesSickNodes` now asks for each reaction under each fault, and the 24 seeds still run.

Changed tests: `TestAnIsolatedRouteHoldsBytesUntilItHeals` is now `TestACutRouteHoldsBytesUntilItHeals`, and also hides. The report's recovery must now also last for 5 s.

## The result

| fault, at 300/s | now |
| --- | --- |
| no gateway reaches the leader | 1.3 s without a commit, and no lease lost |
| the leader has 3% of a core | the full rate, and a p99 of 68 ms. It was 8.6 s while admission control still kept, for up to 25 s, the limit that it had set before the handover |
| the leader's link takes 200 ms | the lead moves, and the median is 31 ms (139 on crowded cores) |
| the leader's syncs take 50 to 500 ms | the lead moves |
| one gateway of three has 5% of a core | a p99 of 0.9 s, and 0.5 s with the growing probation |

`gray.toml` at its full scale, at e7af25f8, on 14 to 16 cores of a machine of 32 whose other cores had another run. Each run had three handovers and two sick gateways, one for each fault, and no violation or failed workflow.

| seed | slowest recovery ms | worst settled p99 ms | p99 ms | longest wait ms |
| --- | --- | --- | --- | --- |
| 2956589163 | 2,590 | 144 | 2,483 | 15,177 |
| 3765141398 | 3,025 | 38 | 2,665 | 26,187 |
| 3293962110 | 2,586 | 39 | 2,362 | 23,328 |
| the aim | 5,000 | 250 | 3,000 | |

We have not traced the few longest waits. With no fault, nothing moved in `tidewater.toml` or `surge.toml` (one run each, at full scale).

**The loss of a zone cannot show a quick recovery unless workflows are submitted.** A third of the open workflows die with their workers, and their commits are missing for as long as a workflow lasts. One small run took 7.6 s.

## The attempt to break it

A tester delayed links by 60 to 180 ms each way, under a Python and a TypeScript worker. Their charges and mails had no key, and took up to a second. Each of six runs had 800 workflows, half of them submitted.
No attempt aborted, nothing was parked, and no request was made twice. They starved no process of CPU, and used no Go worker.

| fault | what happened |
| --- | --- |
| each of three gateways is slow in turn | only that one failed `/ready`, and the median stayed within 0.2 s of normal |
| one of three is slow, behind a load balancer that does not check `/ready` | both workers had found another within 4 s |
| the workers know only the slow one | they stayed, and opened 27 connections in all |
| the only gateway is slow | it stayed ready |
| all three become slow, one after another | the first was sick until the second was slow. Then all were ready |
| each new leader is slow at once, three times | the lead moved after 1.6, 1.7 and 1.8 s |

**The second reader:** `TestSeedsWithSickNodes` and `TestWorkLeavesSickNodes` together are stricter than the old test, since each fault must now cause each of its reactions.
But nothing checks any more that a reaction happens among other faults. `TestACutRouteHoldsBytesUntilItHeals` keeps every assertion, and adds a case.
