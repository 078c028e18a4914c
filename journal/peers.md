# Comparing Sluice with DBOS and Restate

The target is a quarter of the cheapest peer's CPU per workflow, at the same rate, with Sluice replicated
three times. [peers/README.md](../peers/README.md) has the method and the table. **Like for like it is missed: Sluice uses 0.33 to 0.36 of DBOS's CPU at 750 a second.** Older code used 0.44 to 0.46 at 300.
We had reported it as met, from runs in which the peers did more work than Sluice.

## At 750 a second, like for like

CPU ms per commit at b2fcfbe, `--scale 0.25 --for 30s`, as servers + workers. The systems took turns on a shared 32-core machine, at load averages of 14 to 99.
All three held the rate, and no workflow failed. Sluice had no violation, and each peer about 1,800 a run, all lost updates or wrong final values.

| seed | Sluice | DBOS | Restate | Sluice ÷ DBOS | Sluice ÷ Restate | added wait p99 of the three, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 90417 | 3.0 + 1.1 | 5.4 + 6.4 | 7.0 + 6.8 | 0.35 | 0.30 | 20, 241, 97 |
| 90418 | 2.8 + 1.0 | 5.0 + 6.3 | 7.4 + 7.2 | 0.33 | 0.26 | 18, 51, 244 |
| 90419 | 3.2 + 1.2 | 5.6 + 6.6 | 6.8 + 6.8 | 0.36 | 0.32 | 143, 93, 93 |

Most of the gain over the next table is probably the higher rate, at which more commits share a sync on the three replicas. [less-cpu.md](less-cpu.md) has what changed in the code.

## Like for like

The peers recorded every model step, which Sluice keeps in the worker's memory. They also called the stubs over HTTP/2, long after Sluice's gateways had
moved to the cheaper HTTP/1.1. The README admitted the first without measuring it, and did not mention the second. Now no system records model steps unless
`--record-model` asks the peers to, and one function (`stub.NeedsHTTP2`) chooses the version of HTTP for all of them. The alternative was to have Sluice record model steps too, but it has no such mode.

CPU ms per commit at scale 0.1 for 40 s, as servers + workers. The systems took turns on a shared 32-core machine, at load averages of 7 to 71.

| seed | Sluice | DBOS | Restate | Sluice ÷ DBOS | Sluice ÷ Restate |
| --- | --- | --- | --- | --- | --- |
| 3545599518 | 5.6 + 1.8 | 7.2 + 8.7 | 11.5 + 9.2 | 0.46 | 0.36 |
| 3545599519 | 5.3 + 1.7 | 7.7 + 8.0 | 11.5 + 9.3 | 0.45 | 0.34 |
| 3545599520 | 5.1 + 1.7 | 6.6 + 9.0 | 11.3 + 9.2 | 0.44 | 0.33 |

DBOS is now the cheaper peer. This rate is lower than those below, and is harder on Sluice's fixed costs, so the two tables do not isolate the correction.

## Cost, when only the peers recorded model steps and used HTTP/2

CPU ms per commit on tidewater.toml for 40 s, as servers + workers, on a 32-core VM that ran nothing else (63b750f, and at 0.15 its parent).
*Host wait* is how long its cores waited for the host's during the round, in core-seconds.

| scale, seed | Sluice | DBOS | Restate | Sluice ÷ Restate | host wait |
| --- | --- | --- | --- | --- | --- |
| 0.15, 9105 | 5.1 + 1.6 | 15.4 + 13.3 | 12.4 + 13.4 | 0.26 | 19 |
| 0.15, 19717 | 4.2 + 1.5 | 13.9 + 12.7 | 12.1 + 11.9 | 0.24 | 8 |
| 0.15, 17094 | 3.8 + 1.4 | 14.5 + 12.3 | 11.6 + 11.5 | 0.22 | 1 |
| 0.33, 31999 | 3.2 + 1.2 | 12.9 + 9.9, at 602/s | 7.6 + 10.3 | 0.246 | 13 |
| 0.33, 13168 | 3.3 + 1.2 | 11.6 + 10.7, at 445/s | 7.8 + 10.6 | 0.246 | 148 |
| 0.33, 27171 | 3.1 + 1.2 | 12.9 + 9.7, at 649/s | 7.7 + 10.0 | 0.242 | 8 |

The ratios come from figures rounded to 0.1 ms. We expected DBOS to be the cheaper peer and to hold 1,000 a second. It was neither here:
Restate committed 945 to 975 a second, with a p99 of 0.6 to 1.5 s. Why DBOS fell behind was not looked into, and no rate between the two was tried.

On a Xeon, at 7c6126d and 1,000 a second, all three held the rate, and Sluice used 3.7 ms a commit against DBOS's 17.4 and Restate's 17.8.

## Earlier, on a shared machine

Every figure from here on is from before the work on Sluice's cost, on 32 cores at a load average of 19 to 120, mostly from other work.
At scale 0.15 Sluice used 7.6 to 13.6 ms a commit, DBOS 14.3 to 17.0 and Restate 12.8 to 21.2: 0.53 to 0.89 of DBOS's, and a miss.
DBOS cost little over half as much there as on the quiet VM, so the ratio depends on the machine, and not all of the gain since is Sluice's.

In one run at 0.33 DBOS committed 942/s with a p99 of 1.9 s. Restate committed 273/s, and its worker grew by tens of GB, since the Go SDK
keeps a WebAssembly instance for each open invocation. I blamed the 4 partitions it had, but with the default 24 it still fell behind (512/s).

## Choices

**Inventory writes.** The stub has only version-checked writes, with no idempotency key. Workflows that each
read, write and retry would storm on the hot record, and after a lost reply could not tell their own write from
an equal one. That would measure the stub. This was reasoned and not run. The peers get atomic, batched updates instead.

**Irreversible steps last.** A workload aborts after its last step. A saga that had mailed by then would
show a violation for every abort, and nobody who follows the peers' guides writes it so.

**Checking without epochs.** In any serial order, each overwrite replaces the value that its workflow read. So
the differences add up to the final value whatever the order, and no value is replaced more often than it was written.
That found 1,314 to 1,822 lost updates per plain run of about 22,000 workflows, and none in Sluice or with locks.

**Locks on DBOS.** At scale 0.15, seeds 1 to 3:

| | commits/s | failed | CPU ms/commit |
| --- | --- | --- | --- |
| a queued workflow per lock, granted and released by `Send` and `Recv` | 76 to 121 | 31 to 72% | 54 to 74 |
| **nested queued workflows, which poll for results once a second** | 225 to 300 | 28% | 41 to 54 |

I expected the polling to cost more than the messages, and was wrong. In one of three looks at the first design,
36 of its 64 connections were waiting for a lock in `commit`, which fits PostgreSQL serializing commits that notify.
The second fails about as many workflows as Restate's virtual objects (26 to 30%), so that share comes from
locking and not from an engine. A lock lasts as long as its workflow, some ten seconds. The hot record then
commits 0.1 times a second, and the popular manifests and stock queue up as well.

**Tuning**, in single 22 s runs at scale 0.05 on 6 cores, too noisy to settle much:

| setting | CPU ms/commit | p99 added wait | load average |
| --- | --- | --- | --- |
| Restate, 24 partitions | 30.5 | 132 ms | 26 |
| Restate, 4 | 27.8 | 96 ms | 19 |
| Restate, 1 | 16.0 | 790 ms | 44 |
| DBOS, 20 connections | 22.6 | 89 ms | 33 |
| DBOS, 64 | 19.8 | 13 s | 53 |

Restate got 8 partitions, between the cheap end and the default, and DBOS 64 connections for the higher rates.
Both are judgement.
Temporal was not tried.

## The runs at 300 a second, and those with locks

tidewater.toml at scale 0.1 for 40 s: the median of three rounds and the range (seeds 3545599518 to 3545599520).
**The 32-core machine was shared**, at load averages of 7 to 71. Sluice has three replicas and two gateways. Each peer is one unreplicated node.
All sync to disk, all call the stubs over HTTP/1.1, and none records model steps. No workflow failed.

| system | offered/s | commits/s | p50 wait ms | p99 wait ms | CPU ms/commit | violations | hot commits/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sluice | 300 (297–302) | 297 (295–299) | 10 | 17 (16–23) | 7.0 (6.8–7.4) | 0 | 14.8 (13.7–15.4) |
| dbos | 300 (297–302) | 294 (292–299) | 25 (20–32) | 50 (29–79) | 15.7 (15.5–16.0) | 858 (792–877) | 14.7 (14.7–14.8) |
| restate | 300 (297–302) | 296 (293–299) | 29 (26–32) | 52 (37–66) | 20.8 (20.5–20.8) | 835 (802–884) | 14.7 (13.9–16.0) |

- **At this rate Sluice used a little under half of the cheapest peer's CPU**, and misses its target of a quarter. Round by round it used 0.46, 0.45 and 0.44 of DBOS's.
- The plain sagas lose updates. All their violations were lost updates or wrong final values. No entry, booking or mail was missing or doubled.

With locks nothing is lost, but over a quarter of the workflows fail, and the hot record all but stops. These are earlier runs (cdd7fa6,
scale 0.15 for 50 s, seeds 1 to 3, with model steps recorded) on **a shared, overloaded machine**, at load averages of 24 to 120, so do not quote their waits or CPU.

| system | commits/s | failed % | p50 wait ms | CPU ms/commit | violations | hot commits/s |
| --- | --- | --- | --- | --- | --- | --- |
| dbos-locked | 264 (225–300) | 28.2 (27.9–28.3) | 9566 (3355–14578) | 43.3 (41.0–53.5) | 0 | 0.1 |
| restate-locked | 309 (171–312) | 27.3 (26.2–29.8) | 208 (203–27265) | 31.9 (18.3–33.3) | 0 | 0.1 (0.0–0.1) |

## On the main job

The comparison had run direct workflows on stubs, with no recorded model step. It now runs `real-day.toml`: two databases behind the same links, outsiders, and model steps that every system records. `--within` searches for the highest rate.

DBOS writes with `RunAsTransaction`, as its guide says. That holds the revenue row for two more round trips, so `dbos-steps` also runs with plain statements, as Restate does. The best of those should count.
The checker had to learn that a saga makes its writes at their calls. Without that it blamed DBOS for 1,695 things that a saga is meant to do.

[The search](level-6-figures.md#the-peers) found that Sluice carries three times the best peer's rate. Before it came this check at 90 a second, for 25 s on an overloaded machine.

| | added wait, median and p99, ms | CPU a commit, with the databases | lost updates and wrong final values |
| --- | --- | --- | --- |
| Sluice | 41, 76 | 21.8 | 0 |
| DBOS | 78, 141 | 35.1 | 78 |
| DBOS with plain statements, on another seed | 49, 79 | 24.8 | 81 |
| Restate | 82, 136 | 40.2 | 75 |
