# Earlier performance figures

These are the runs that [docs/performance.md](../docs/performance.md) showed before the cluster was split into an orderer and homes, nearly all on code from before 70e1150.
They are kept as they were written, with the aims of that time. [The last part](#from-the-orderer-to-two-databases) has the runs that the page showed after that.

Every run had a fresh seed, was checked, and had **0 violations**, apart from the baseline's and [one outage](outage.md#third-round-a-pace) on code that was then fixed. None was repeated for a better figure.
[../workloads/README.md](../workloads/README.md) defines the figures. Times are in milliseconds unless marked, and a failed workflow counts as an infinite wait.

| aim | result | |
| --- | --- | --- |
| p99 added wait of 25 ms at 3,000 workflows/s, on one machine | 16 to 21 on a Xeon, and 22 to 33 on part of it; 25 to 69, and once 198, on an EPYC | **met on one of two machines**, and not with every seed |
| 150 exact overwrites a second of one record | all commit, with a p99 of 14 on one machine and 107 between VMs | met |
| a quarter of the cheapest peer's CPU | 0.44 to 0.46, like for like, at 300/s on a shared machine | **missed** |
| back within 2 s of losing the leader | 0.7 s; 0.45 s at 8,000 workflows/s | met |
| ten minutes without email, in 512 MB more | nothing lost or refused; 479 MB | met, in one run |
| as quick after 30 minutes, and with 50 million outcomes | [below](#age) | met, but for the p99 during a catch-up in one run of four |
| p99 of 50 ms on separate machines | 60 to 122, with round trips of 1.4 ms | **missed** |
| 1.7 times the rate for each doubling of the gateways | 2.0, 1.0 and 2.0 on one machine | **missed** once in three |
| 30,000 workflows/s | 10,000 to 11,000 | **missed** |
| 90% of its capacity when offered twice that, and normal again in 5 s | 81 to 118%; 6 to 19 s | **missed** in four runs of nine; **missed** |

**The machines.** *The Xeon* and *the EPYC* are 32-core VMs on which the runtime, the workers and the stub services all run. *The VMs* are machines of 4 or 8 cores with one job each, whose traffic
goes through tunnels that use their own cores. All have other tenants on their hosts. The load generator marks a workflow's first attempt as `Fresh`, which hides one round trip behind its first pause ([stream.md](stream.md)).

## 3,000 workflows a second on one machine

Commit `63b750f` on the Xeon, which was otherwise nearly idle: `sluice bench workloads/NAME.toml`. No workflow failed in any run.

| workload | target | run 1 | run 2 | run 3 | |
| --- | --- | --- | --- | --- | --- |
| `tidewater` | added wait p99 ≤ 25 | 15.7 | 20.7 | 19.9 | met |
|  | p99.9 ≤ 2,000 | 747 | 881 | 835 | met |
|  | release lag p99 ≤ 100 | 6.9 | 7.9 | 7.0 | met |
|  | no `rebalance-hot` over 10,000 | 1,721 | 1,494 | 1,307 | met |
| `hot-exact` | added wait p99 ≤ 50 | 11.3 | 11.4 | 11.4 | met |
|  | `ship-hot-exact` p99 ≤ 100 | 14.1 | 14.4 | 14.0 | met |
| `model-heavy` | added wait p50 ≤ 10 | 6.6 | 6.5 | 6.7 | met |
|  | p99 ≤ 300 | 31.0 | 110 | 109 | met |
| `stalls` | added wait p99 ≤ 25 | 18.6 | 20.6 | **31.6** | **missed** once |
|  | peak held effects ≤ 1.2 × `tidewater`'s 12,733 | 12,721 | 12,764 | 12,860 | met |
| `failover`, on the EPYC at `737daf0` | slowest recovery ≤ 2,000 | 699 | 655 | 680 | met |
| | added wait p99 ≤ 2,000 | 997 | 905 | 931 | met |
| | model steps repeated | 0 | 0 | 0 | met |
| `edges`, `disaster`, on the EPYC | failed | 0 | 0 | 0 | met |

**The miss.** While a model rethinks a `rebalance-hot`, every other user of the hot record waits for it. By arithmetic that is about half of the slowest 1%, so the p99 moves with the number of such workflows
that a seed draws. The mean is 15 and that run had 25. Its plain `ship` had a p99 of 15.9, as in the other two. They are the peaks here:

![Added wait in each second of the second tidewater run](tidewater.svg)

| workload | seed | committed | added wait p50 / p99 / max | commits/s on the hot record | CPU a commit, runtime + workers | peak RSS, MB |
| --- | --- | --- | --- | --- | --- | --- |
| `tidewater` | 1523804222 | 295,980 | 9.1 / 15.7 / 1,721 | 147 | 2.10 + 0.94 | 796 |
| `tidewater` | 676948223 | 294,852 | 9.4 / 20.7 / 1,494 | 147 | 2.19 + 0.99 | 802 |
| `tidewater` | 4090956137 | 294,186 | 9.3 / 19.9 / 1,642 | 148 | 2.18 + 0.99 | 804 |
| `hot-exact` | 1141843794 | 293,824 | 7.0 / 11.3 / 1,251 | 149 | 1.88 + 0.91 | 769 |
| `hot-exact` | 1052916751 | 293,670 | 7.2 / 11.4 / 1,400 | 148 | 1.99 + 0.94 | 763 |
| `hot-exact` | 3848935809 | 293,166 | 6.9 / 11.4 / 1,147 | 149 | 1.85 + 0.90 | 759 |
| `model-heavy` | 3747388235 | 294,923 | 6.6 / 31.0 / 1,509 | 147 | 1.73 + 0.86 | 759 |
| `model-heavy` | 443869196 | 296,044 | 6.5 / 110 / 1,981 | 148 | 1.68 + 0.83 | 767 |
| `model-heavy` | 1630834497 | 294,793 | 6.7 / 109 / 1,950 | 146 | 1.77 + 0.87 | 751 |
| `stalls` | 1747521034 | 295,044 | 9.4 / 18.6 / 2,556 | 148 | 2.14 + 1.10 | 790 |
| `stalls` | 3874368384 | 293,587 | 9.8 / 20.6 / 1,496 | 146 | 2.29 + 1.23 | 797 |
| `stalls` | 2493022145 | 295,060 | 9.5 / 31.6 / 1,569 | 149 | 2.21 + 1.18 | 793 |

**Again at `7c6126d`**, on the idle Xeon. Nothing failed. [Every other workload](fault-runs.md#every-workload-again-at-7c6126d) ran once.

| `tidewater`, seed | added wait p50 / p99 / p99.9 | release lag p99 | CPU a commit, runtime + workers | peak RSS, MB |
| --- | --- | --- | --- | --- |
| 2410659632 | 10.1 / 17.5 / 606 | 7.2 | 2.55 + 1.12 | 757 |
| 2781355644 | 9.2 / 16.3 / 1,152 | 6.9 | 2.24 + 0.99 | 756 |
| 3777337277 | 9.1 / 17.3 / 825 | 6.9 | 2.18 + 0.97 | 774 |

With each replica and its gateway confined to four cores, as on three small machines but with no network between them, `--for 50s` had a p99 of 24, 26 and 26.

**And at `737daf0`**, on 19 of the Xeon's cores while other work had the rest. So these are not what the aims ask for. Nothing failed.

| workload | seeds | added wait p50 | p99 | |
| --- | --- | --- | --- | --- |
| `tidewater` | 1094132800, 4191328590, 3964956480 | 10.2, 10.0, 10.5 | 22.2, **32.5**, 22.5 | the second drew 18 `rebalance-hot`, and its `ship` had 19.7 |
| `hot-exact` | 960736372, 854631036, 293497446 | 7.7, 8.6, 8.2 | 14.6, 17.1, 17.0 | `ship-hot-exact`: 19.8, 23.2, 23.4 |
| `model-heavy` | 662731158, 1601359415, 891711 | 7.1, 7.8, 7.7 | 55, 118, 112 | |
| `stalls` | 2207235099, 3760116714, 3159197903 | 11.7, 10.5, 10.5 | **30.5**, 22.9, 22.6 | the first had the busiest machine, and its `ship` had 25.4 |

[fault-runs.md](fault-runs.md) has the fault runs.

### Old against new, and TLS

`tidewater.toml --for 50s` on the EPYC, timed alternately, three runs each: the median and the range. In one round the VM waited 152 s for its host's CPUs, which gave the new commit's worst figures.

| | added wait p50 | p99 | CPU a commit, with the workers' |
| --- | --- | --- | --- |
| `b8d1485`, before the work on cost | 18.8 (16.8–20.1) | 38.4 (33.1–48.4) | 6.03 (6.02–6.14) |
| `63b750f` | 14.0 (13.9–21.0) | **26.1 (25.4–41.8)** | 3.65 (3.62–4.06) |
| `63b750f --tls` | 14.4 (14.1–15.2) | 26.2 (26.1–28.1) | 3.85 (3.82–4.01) |

So **on this machine the p99 of 25 ms is missed**, by 0.4 and 1.1 ms in the quiet rounds. Earlier, `35854fd` had 22.0 to 24.4 on the Xeon, at 5.2 to 5.3 ms of CPU.

### The baseline

Commit `6b9d0a1` with `--claims begin`, its runtime's default, and `ceb577a` were timed alternately on the EPYC, with `tidewater.toml --for 40s`. The baseline does not carry this load, so there is no ratio to give.

| round | the baseline | `ceb577a`: failed | added wait p50 / p99 | CPU a commit, with the workers' |
| --- | --- | --- | --- | --- |
| 1 | committed none of 60,292 | 0 | 14.2 / 26.5 | 3.74 |
| 2 | stopped after 240 s, with no report | 0 | 14.0 / 25.4 | 3.67 |
| 3 | the same | 0 | 14.6 / **198** | 3.81 |

We did not look into the 198. Only 20 s are measured, so a few more `rebalance-hot` than usual would do it. In three earlier rounds at full length the baseline committed nothing either, and twice
failed its check, with commits of no known outcome and entries not reversed. The two commits differ in much more than when they claim, so this does not measure lazy claims alone: [race.md](race.md) does.

### The last changes

`tidewater.toml --for 70s` on the EPYC, timed alternately. **They made no difference that shows at this load**, and on this machine 25 ms is still missed.

| | added wait p50 | p99 | CPU a commit, with the workers' | |
| --- | --- | --- | --- | --- |
| `d1292be` | 16.0, 21.4, 14.2 | 32.0, 45.8, 25.8 | 4.10, 4.26, 3.83 | in the first two runs the VM waited 90 and 234 s for its host's CPUs |
| `1d95a64` | 14.5, 14.6, 14.0 | 27.6, 27.1, **68.9** | 3.81, 3.92, 3.77 | the last drew 13 `rebalance-hot`, and the others 4 to 9 |

## Cost against DBOS and Restate

**Like for like, Sluice used 0.44 to 0.46 of the CPU of DBOS, the cheaper peer, and 0.33 to 0.36 of Restate's.** Every system called the stubs over HTTP/1.1, and none recorded model steps.
Sluice is replicated three times. The peers are plain sagas on one node, and their violations are lost updates. [../peers/README.md](../peers/README.md) has the method, and the runs with locks.

The table is `make peers ARGS="--scale 0.1 --for 40s --repeats 3 --systems sluice,dbos,restate"`: the median and the range of three rounds, in which the systems took turns.
**The machine was shared** (32 cores, load averages of 7 to 71), so trust the waits less than the CPU.

| offered/s | | commits/s | added wait p99 | CPU a commit | violations |
| --- | --- | --- | --- | --- | --- |
| 300 | Sluice | 297 (295–299) | 17 (16–23) | 7.0 (6.8–7.4) | 0 |
| | DBOS | 294 (292–299) | 50 (29–79) | 15.7 (15.5–16.0) | 858 (792–877) |
| | Restate | 296 (293–299) | 52 (37–66) | 20.8 (20.5–20.8) | 835 (802–884) |

Earlier runs at 450 and 1,000 a second gave 0.21 to 0.26, but they made only the peers record model steps and use HTTP/2 ([peers.md](peers.md)).
Sluice's cost for each commit falls as the rate rises, so the ratio may be lower at those rates. That has not been measured like for like. Temporal was not run.

## On separate machines

The VMs' round trips were 1.2 to 4 ms where the aim assumes 1, and their speed differed from one round to the next. [separate-machines.md](separate-machines.md) and [scaling.md](scaling.md)
have every run with each machine's CPU, and [the lab's guide](../internal/lab/README.md#on-separate-machines) has the commands.

| `tidewater.toml --for 60s` | commit | added wait p50 | p99 |
| --- | --- | --- | --- |
| three replicas and three gateways of 8 cores each; 400 worker processes on two machines | `75b26b6` | 39, 34, 35 | 122, 60, 67 |
| the same with 4 cores each | `aad9264` | 45, 59, 82 | 174, 271, 292 |
| three machines of 4 cores, each a replica and a gateway | `4eafca3` | 152, 738, 171 | 637, 25,748, 1,384 |

| `tidewater.toml --for 50s`; the runtime has six machines of 8 cores, except in the last three rows | commit | `ship`'s p50 | overall p99 |
| --- | --- | --- | --- |
| 40 worker machines; these three rows were timed alternately | `70e1150` | 64, 54, 51 | 176, 98, 100 |
| central gateways | `9946a6c` | 97, 54, 51 | 310, 128, 94 |
| [a gateway on each worker's machine](../docs/waiting.md#which-to-choose) | `9946a6c` | 73, 36, 48 | 190, 66, 88 |
| 200 worker machines, central gateways | `58a3d4f` | 54, 61 | 116, 146 |
| three replicas and three gateways of 4 cores | `58a3d4f` | 76 | 236 |
| four machines of 4 cores | `58a3d4f` | 249 | 11,383 |
| three machines of 4 cores | `58a3d4f` | 2,367 | 9,192 |

Except at `70e1150`, the second table's p99 is of the strict added wait. A `ship` waits for [17 round trips, or 11](round-trips.md) with a local gateway, and the VMs' hosts were
[busier in some runs than in others](local-gateways.md#the-race). Three or four 4-core machines are too small. With 200 local gateways the cluster did not keep up. **400 worker machines have not been run.**

### More gateways

![Workflows a second for 1, 2, 4 and 8 gateways](scaling.svg)

At `aad9264`, with gateways of 4 cores and one run each, the cluster held 2,000, 3,000, 6,000 and 8,000 workflows/s, meaning a p99 under 600 ms. No rate had a p99 of 50. From four gateways on **the limit is the
state machine's one thread**. At `75b26b6`, with seven gateways and again one run each:

| offered/s | commits/s | added wait p50 / p99, in the median second | |
| --- | --- | --- | --- |
| 8,000 | 7,898 | 44 / 104 | the leader's power loss paused commits for 0.45 s, and it caught up within 15 s of its start |
| 10,000 | 9,958 | 68 / 206 | |
| 12,000 | 10,351 | 391 / 1,008 | |
| 30,000, as in `growth.toml` | 9,000 to 11,000 in most seconds | | 68% were refused |

A second thread for the outbox made the state machine 1.5 times as quick, where 30,000/s needs nearly four, and was not kept ([sharding.md](sharding.md)).

Smaller changes have since taken 12% off that thread in its benchmark ([state-machine-cost.md](state-machine-cost.md#third-round-what-only-a-busy-leader-pays)), but no cluster has been run at its limit with them.
The VMs' p99s with a few large worker processes also include [stalls of the load generator](latency.md#the-load-generator-was-the-tail), which have since been removed.

On one machine, the EPYC, with gateways of one core each and three runs of `workloads/extra/ramp.toml` ([every run, and the command](scaling.md#gateways-of-one-core-on-one-machine)):

![Added wait at p99 against the rate, for 1, 2, 4 and 8 gateways of one core](ramp.svg)

| gateways | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| workflows/s with a p99 under 50 ms | 600 (400–600) | 1,200 (800–1,200) | 1,200 (1,200–1,600) | 2,400 |

The limit there is the gateways' cores. The middle doubling **misses** the aim of 1.7 times; the other processes had more threads from there on, which may be why.

### Overload

New workflows are refused by a measured delay ([overload.md](overload.md#the-figures-of-the-third-round)). Three runs each on a 32-core VM, at about twice the capacity.

| the limit | commits, as a share of the earlier controller's beside it (aim: 90% of capacity) | p99 of work that was let in, s (aim: 1) | seconds until waits were normal (aim: 8) |
| --- | --- | --- | --- |
| a gateway on one core | 82%, 92%, 87% | 2.1, 3.4, 1.5 | 0, 8, 12 |
| the replicas on one core | 87%, 87%, 88% | 4.3, 7.2, 4.9 | 6, 11, 8 |

All three aims are **missed**. `surge.toml` had no failed workflow in three runs on that machine.
What was let in during a surge lives for 7 s, and most of its cost comes last.

## Age

`tidewater.toml` with its `120s` changed to `1800s`, once, at `4eafca3` on VMs of 4 cores: 5,259,265 commits, and none failed.

![Memory and added wait over thirty minutes](age.svg)

No process of the runtime passed 857 MB. The leader grew by 60 MB from the third minute to the ninth, as its cache filled, and by 14 in the rest. The p99 of the median second was 161 in the first five minutes,
120 in the last five, and 174 in the worst five. The VMs' own noise is as large as those differences, and would hide a few milliseconds. An earlier run on one shared machine had a ratio of 1.7, and
[memory that crept](age.md#memory-that-crept).

With 50 million outcomes on disk, in one run, a replica restarted in 1.7 s, and a blank one caught up in 42 s under full load with a p99 of 51 ms. On the EPYC, at `737daf0`, that was 3.6 s, 76 s and **144 ms, where the aim is 100**.
On the Xeon it is now 3.4 s, 53 s and 45 ms, and was 2.6 s, 44 s and 95 ms on 14 of its cores at `d1292be`. So the machine seems to be most of that. Old outcomes expire. See [age.md](age.md),
and [outage.md](outage.md) for ten minutes without email.

## From the orderer to two databases

This is the page as it stood at 417f4c0a, before [the closing runs](closing-runs.md) of that commit. "Now" and "the present design" mean the code of each run.

**The workload** is Tidewater's, [`tidewater.toml`](../workloads/README.md): 3,000 workflows a second, each with about nine tool calls and seven seconds of model pauses.
One in twenty changes the same record. `ship` is its commonest workflow. **Added wait** is a workflow's time from its arrival to its outcome, less its models' pauses and its services' own latency.
It includes every repair, and is infinite for a workflow that fails. Times are in milliseconds unless marked.

**Two older commits are the yardsticks.** *The baseline*, 6b9d0a1, is the first complete version. *70e1150* is the last version before the cluster was split into an orderer and homes.
Every run in a table was checked against the promises and had **0 violations**, unless its text says otherwise. All machines are VMs whose hosts have other tenants, so compare only runs that were timed alternately.

### Aims and results

| aim | result | |
| --- | --- | --- |
| a p99 added wait of 25 on one machine | [26.7, 26.1 and 26.1](#against-020) | **missed** |
| 0.65 of 0.2.0's CPU in the runtime, and 0.55 with submitted workflows | [0.92 to 0.94, and 0.84 to 0.89](#against-020) | both **missed** |
| 0.4 of 0.2.0's CPU in Go workers | [0.42, 0.39 and 0.38](#against-020) | **missed** in the quietest pair of three |
| a p99 of 200 on two databases | [229 in one whole run, and 374 to 1,045 in three short ones](#on-two-databases) | **missed** |
| back within 2 s of losing the leader | [0.8 s](#under-faults-and-other-traffic) | met, in one run |
| a quarter of `growth.toml`, 7,500 a second, on one machine | [about 6,400](#under-faults-and-other-traffic) | **missed** |
| 0.8 of 70e1150's CPU for each workflow | [0.81 to 0.86, and about 0.95 against its quiet runs](#against-70e1150-and-the-baseline) | **missed** |
| a quarter of the cheapest peer's CPU | [0.33 to 0.36](#against-dbos-and-restate) | **missed** |
| 3 ms of CPU for a workflow in Python | [6.0](#against-70e1150-and-the-baseline) | **missed** |
| 16 round trips for a `ship`, or about 10 with a local gateway | [17 and 11](#between-machines) | **missed** |
| on separate machines, 0.7 of 70e1150's median wait | [1.13, 0.68 and 0.95](#between-machines), with local gateways | **missed** in two runs of three |
| there, a p99 within 1.25 times 70e1150's, with no wait left uncounted | [1.76, 1.30 and 0.94](#between-machines); with local gateways 1.07, 0.67 and 0.88 | **missed** in two runs of three, and met with local gateways |
| a p99 of 150 on three machines of 4 cores | [9,192, and 236 on six](#between-machines) | **missed** |
| 30,000 workflows a second, with `ship`'s p99 within 1.5 times that at 3,000 | [it kept up for 21 s on the quickest VM, at six times that p99; other VMs stopped near 17,000](#scaling-out) | **missed** |
| 1.7 times the rate for each doubling of the gateways | [1.6, 1.25, 2.4 and 0.75](#scaling-out) | **missed** in three of four |
| 100,000 workflows a second | [not run, since the orderer stops first](#scaling-out) | **missed** |
| at twice its capacity: commit 90% of that capacity, keep a p99 of 1 s, and be normal again in 8 s | [82 to 92% of what the earlier controller did; 1.5 to 7.2 s; in four runs of six](#at-twice-the-capacity) | all three **missed** |
| no failed workflow in `surge.toml` | [none in three runs](#at-twice-the-capacity) | met |
| no cliff under any feasible traffic | [12 of 418 random workloads had one](#cliffs) | **missed** |
| with workers killed, lose no submitted workflow, and repeat at most 5% of their model steps | [none lost, and 0.2%](#what-the-features-cost) | met |
| with queued reads, finish no later than a mutex, and repeat under 10% of model steps | [0.91 to 0.93 of its time, and 0.4 to 1.4%](#what-the-features-cost) | met |

### On two databases

`sluice bench workloads/real-day.toml` submits 3,000 workflows a second for two minutes, with the inventory and the ledger in two PostgreSQL servers. One 32-core AMD EPYC VM ran everything.
Its links were set to 1 ms, and measured 1.4. Each figure is **one run**, and those below the second row are of slightly older code. In each, the first 20 s are the warm-up (5 s in the last row). No workflow failed, except in the last row's crowd.

| workload | `--for` | median | p99 | `ship`'s p99 | aim | |
| --- | --- | --- | --- | --- | --- | --- |
| `real-day.toml` | whole | 79 | **229** | 124 | a p99 of 200 | **missed** |
| the same, three runs | 45 s | 78, 99, 77 | **428; 1,045; 374** | 141, 193, 114 | a p99 of 200 | **missed** |
| the same, `--sdk python --scale 0.5` | 35 s | 93 | 172 | 158 | a p99 of 250 | met |
| `postgres.toml --scale 1.5` | 32 s | 232 | **12.6 s** | 534 | a p99 of 100 | **missed** |
| `postgres.toml --rtt 2ms` | 40 s | 96 | 290 | 139 | `ship`'s p99 under 200 | met |
| `audited.toml` | 40 s | 63 | 119 | 97 | a p99 of 200 | met |
| `crowded-row.toml`, its bystanders | 25 s | 18 | 39 | | a p99 of 100, and 200 commits a second on the row | **missed,** with 184 |

In `real-day.toml` the most popular row is offered 34 exact overwrites a second, and [its turn](open-batches.md) leaves little room: `ship-split`'s p99 was 0.5 s in three runs, and 2.7 s in one.
The three shapes that use the hot record had a p99 of 1.5 to 2.5 s in the whole run.
The load also needs most of the machine. In three runs of older code on a crowded host, of 55 s each, the p99 was 14, 34 and 84 s.

#### With a carrier that refuses

`sluice bench workloads/refusing-carrier.toml` has the same databases, and a carrier that refuses 5% of bookings and takes no hold, so each shipment is [promised](../docs/services.md#a-database-and-a-call-that-may-refuse).
**Its aim, a p99 of 300, is missed.** One run of 40 s on 32 quiet cores kept up with its 3,000 a second, with a median added wait of 465 and a p99 of 665.
Three earlier runs of older code committed about 2,250 a second, of the 2,790 that could commit, with a p99 of 15 to 22 s. No workflow failed.

`workloads/extra/refusing-carrier-recounts.toml` adds exact overwrites of the hot record. Each waits for the bookings that are out, which take up to 2 s, and new shipments of that record wait behind it.
This is one run with `--scale 0.1 --for 60s` on four shared cores, so with 1.5 overwrites and 20 shipments a second on that record:

| added wait | median | p99 |
| --- | --- | --- |
| `recount-hot` | 1.7 s | 6.2 s |
| `ship-hot` | 596 ms | 3.2 s |
| `ship` | 186 ms | 488 ms |

### On one machine

The runtime, the workers and the stub services all share one 32-core VM. [bench.md](../docs/bench.md) says how to repeat these runs.

These are at 0d10ce2, at 3,000 workflows a second, with the seeds from 1346118549 and from 1346118649. No workflow failed. In `hot-exact.toml`, 150 workflows a second read the same record and overwrite it.
In the plots a dot is a run, and a bar is the median of the runs.

![Added wait on one machine, at the median and at p99](plots/one-machine.svg)

| three runs | added wait, p50 | p99 | `ship`'s p99 | CPU for each workflow, with the workers' |
| --- | --- | --- | --- | --- |
| `tidewater.toml`, 60 s | 15.8, 17.2, 15.1 | 31.9, 63.1, 30.8 | 27.7, 53.8, 24.6 | 3.49, 3.65, 3.46 |
| `hot-exact.toml`, 30 s | 11.3, 13.7, 11.4 | 18.6, 39.2, 19.1 | 17.3, 35.5, 17.7 | 2.87, 3.05, 2.90 |

The workflows that overwrite the hot record had a p99 of 24, 158 and 26. The second round was the worst on both workloads. Its host was the most crowded of the three, but the cause was not established.
No process used over 740 MB.

#### Under faults and other traffic

One run each, at 29d81ac. No workflow failed, no effect was left in doubt, and no model step was repeated. These workflows were run directly, so those of a killed worker were aborted and not run again.

| workload | committed | added wait, p50 | p99 | |
| --- | --- | --- | --- | --- |
| `stalls.toml` | 292,853 | 14.7 | 29.1 | the slowest lease expired in 3,096; 1,258 workflows were lost with their worker |
| `failover.toml` | 295,669 | 18.1 | 936 | the slowest recovery took 776 |
| `disaster.toml` | 383,014 | 20.3 | 6,205 | recovery took 800; 1,161 were lost with their worker; 147,516 held effects drained in 40 s |
| `sell-out.toml` | 93,531 | 12.7 | 20.3 | 22,952 were declined |
| `surge.toml` | 241,164 | 160 | 11,839 | each second's p99 was under 45 from 15 s after the surge |
| `growth.toml`, at a quarter of its rate for 60 s | 295,510 | **4,678** | **17,402** | **it did not hold:** about 6,400 commits a second, of 7,500 offered |

One machine is too small for that last run. With the workers and the stubs, 7,500 a second would need about 31 of its 32 cores.

[Sick machines](../docs/runbooks.md#sick-machines) are measured by `sluice bench workloads/gray.toml`, on 14 to 16 cores of an AMD EPYC. In the worst of three runs, commits were back within 3.0 s of each fault,
workflows that arrived from 5 s into it had a p99 of 144 ms, and the whole run's p99 was 2.7 s. None failed.

#### Against 70e1150 and the baseline

Those runs were timed alternately with 70e1150, with the same seeds. *Host wait* is how long the VM waited for its host's cores in each round, and much of it raises every figure.

![CPU and median added wait, for 70e1150 and for the present code](plots/old-and-new.svg)

| three rounds | CPU for each workflow, with the workers' | added wait, p50 | p99 | host wait, core-seconds |
| --- | --- | --- | --- | --- |
| `tidewater.toml`, 70e1150 | 4.31, 4.24, 4.08 | 23.5, 21.5, 20.9 | 170, 202, 191 | 176, 177, 161 |
| `tidewater.toml`, 0d10ce2 | 3.49, 3.65, 3.46 | 15.8, 17.2, 15.1 | 31.9, 63.1, 30.8 | 18, 73, 45 |
| `hot-exact.toml`, 70e1150 | 3.51, 3.28, 3.37 | 12.8, 11.7, 11.8 | 23.0, 20.2, 20.1 | the same rounds |
| `hot-exact.toml`, 0d10ce2 | 2.87, 3.05, 2.90 | 11.3, 13.7, 11.4 | 18.6, 39.2, 19.1 | the same rounds |

**The host was more crowded in 70e1150's rounds, so these figures flatter the present code, and we claim no gain in the wait.** On a quiet host 70e1150's `ship` had a median of 14.5 and a p99 of 23 to 25, and a workflow took 3.63 to 3.72 ms of CPU.
The ratio of CPU on `tidewater.toml` is 0.81, 0.86 and 0.85 as timed, and about 0.95 against those quiet runs. [Six earlier pairs](less-cpu.md), at b2fcfbe, gave 0.84 to 1.05.

**The aim of 0.8 is missed,** because the cost follows the number of messages and timers, and the workload needs nearly all that are left. A workflow takes 8.8 log commands, 32 thread switches and 142 kB of allocation.
[The journal](less-cpu.md) has what was tried. A Python worker uses [6.0 ms](python-cpu.md) of CPU for each workflow, in one run at 750 a second, where a Go worker uses about 0.8 ms at the full rate.

**The baseline does not carry this load,** so there is no ratio to give. In [three runs of 40 s](#the-baseline) it committed none of 60,292 workflows once, and twice never reported.
In two longer runs it also [failed its check](baseline.md#on-one-machine-it-does-not-pass).

#### Against 0.2.0

`sluice bench workloads/tidewater.toml --for 30s` ran alternately with 0.2.0, on the seeds from 822301. The figures are of the 10 s after the warm-up, and no workflow failed. The other runs on one machine are older than 0.2.0.

| three rounds | added wait, p50 | p99 | CPU for each commit: gateways | replicas | Go workers |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 14.7, 15.6, 15.4 | 29.8, 30.2, 29.4 | 1.53, 1.67, 1.67 | 0.84, 0.88, 0.85 | 1.93, 2.16, 2.14 |
| now | 14.0, 14.4, 14.2 | 26.7, 26.1, 26.1 | 1.44, 1.58, 1.53 | 0.78, 0.82, 0.79 | 0.81, 0.85, 0.82 |
| 0.2.0, `--durable` | 23.2, 30.4, 30.4 | 49.6, 70.5, 71.3 | 2.26, 2.25, 2.29 | 1.44, 1.44, 1.46 | 2.69, 2.77, 2.74 |
| now, `--durable` | 20.3, 20.0, 20.2 | 36.6, 39.0, 48.4 | 1.97, 2.02, 1.93 | 1.25, 1.25, 1.21 | 1.06, 1.08, 1.05 |

The host was more crowded in 0.2.0's second and third rounds, so trust the first. [The journal](cold-caches.md) says where the CPU goes.

#### Against DBOS and Restate

A quarter of Tidewater's rate, 750 workflows a second, at b2fcfbe. The systems took turns on a shared machine, so trust the CPU more than the waits. All called the stubs over HTTP/1.1, and none recorded model steps.
Sluice has three replicas. Each peer runs a plain saga on one node.

![CPU for each workflow and added wait, for Sluice, DBOS and Restate](plots/peers.svg)

| three rounds | CPU for each workflow, with the workers' | added wait, p99 | lost updates and wrong final values |
| --- | --- | --- | --- |
| Sluice | 4.1, 3.8, 4.4 | 20, 18, 143 | 0 |
| DBOS | 11.8, 11.3, 12.2 | 241, 51, 93 | about 1,800 in each |
| Restate | 13.8, 14.6, 13.6 | 97, 244, 93 | about 1,800 in each |

That is 0.35, 0.33 and 0.36 of DBOS's CPU, so **the aim of a quarter is missed**. Temporal was not run. [The comparison](../docs/comparison.md) has the features, and [peers/README.md](../peers/README.md) the method.

#### What the features cost

**Submitting workflows,** so that they outlive their workers, takes 12 of the log's commands in place of 9. That [adds 6 ms](#against-020) to the median wait, and about 40% to the runtime's CPU ([journal](gathered-steps.md)).

In one run of `stalls.toml --durable` at 58a3d4f, 25 workers were paused and 25 killed. None of 299,380 workflows was lost or failed. Of the 4,914 model steps that the killed workers had finished, 10 were paid for again.

**Details in the history,** for all workflows, cost the runtime 6 to 12% more CPU, and each follower 2 kB of disk for each workflow. That is from three alternate pairs at a fifth of the rate, as commit cde95a3 records them
([journal](history.md)). The p99 was 20.7, 23.0 and 22.6 without details, and 21.1, 30.3 and 16.8 with them. They were not measured at the full rate.

**Queued reads** are for models that read a record, think and overwrite it. Here 570 conversations begin at once on 52 customers. Each cell has the range of three seeds, as commit 2d1b594 records them ([journal](queued-reads.md)).

| | seconds until all have finished | model steps that were repeated |
| --- | --- | --- |
| a mutex for each customer, without Sluice | 20.7 to 28.3 | none |
| repair alone | 20.6 to 22.3 | 65 to 66% |
| `queue_reads = true` | 19.2 to 25.7 | 0.4 to 1.4% |
| `queue_reads` left to be learned | 19.9 to 23.2 | 64 to 66%, or 19 to 25% if they arrive over 10 s |

Queueing is no gain if 90% of the conversations only read, where it triples the time. If 30% read two records in the opposite order, it repeats 13 to 14% of the steps, and is slower than the mutex.

### Between machines

Between machines most of the wait is round trips. A `ship` waits for 17 of them through central gateways, and for 11 with [a gateway on the worker's machine](../docs/waiting.md#a-gateway-on-each-workers-machine).

| round trips of a `ship`, [measured](round-trips.md) with `--rtt` | Go | Python | TypeScript |
| --- | --- | --- | --- |
| 70e1150, with default options | 20 | 23 | 23 |
| 9946a6c, central gateways | 16.8 | 17.3 | 17.0 |
| 9946a6c, a local gateway | 10.9 | 11.1 | 11.1 |

**The aim of 16 is missed.** The one safe way to it that we know lets followers confirm commits, and would save 9%.

In the next runs, three replicas and three gateways had 8-core VMs, and the 400 workers had 40 more. Idle round trips took 1.3 to 3.5 ms. The three variants were timed alternately, for 50 s each.
At 70e1150 these Go workers used an option that made 18 round trips, and its p99 leaves out a wait that the newer figures would count.

![Added wait on separate machines, for 70e1150 and for central and local gateways](plots/machines.svg)

| three rounds | `ship`'s added wait, p50 | its p99 | p99 of all workflows | the runtime's CPU for each workflow |
| --- | --- | --- | --- | --- |
| 70e1150 | 64.4, 53.7, 51.2 | 94.7, 86.0, 84.9 | 176, 98.0, 100 | 2.12, 1.84, 1.95 |
| 9946a6c, central gateways | 96.8, 54.1, 50.5 | 175, 104, 78.0 | 310, 128, 93.7 | 1.89, 1.95, 1.81 |
| 9946a6c, local gateways | 72.5, 36.4, 48.4 | 110, 57.6, 71.9 | 190, 66.0, 87.9 | 3.20, 3.20, 3.23 |

Through central gateways the present design is no quicker than 70e1150 here. **The aim of 0.7 of its median is missed,** but for one run with local gateways. The round trips that remain are the dear ones, which wait for consensus,
and the VMs' hosts [varied by more than the designs do](local-gateways.md#the-race).

| other layouts, at 58a3d4f, with round trips of about 3 ms | added wait, p50 | p99 |
| --- | --- | --- |
| the same runtime, and 200 worker machines; two runs | 50, 56 | 116, 146 |
| three replicas and three gateways, of 4 cores each; one run | 74 | 236 |
| four machines of 4 cores; one run | 250 | 11,383 |
| three machines of 4 cores; one run | 2,405 | 9,192 |

- **Three or four machines of 4 cores are too small** for 3,000 workflows a second, and six did not keep a p99 of 150.
- **With 200 local gateways the cluster fell behind.** That run was cut short and not checked, and [its cause is not known](local-gateways.md#two-hundred-of-them).
- **400 worker machines have not been run.** A wave of long waits that older code once showed on 200 did not come back, but [its cause is not proved](scaling.md#many-worker-machines).

### Scaling out

**The orderer's one thread sets the ceiling, which was 17,000 to 30,000 workflows a second by the VM that led.** That thread took 27 µs for each workflow on the quickest VM, and 34 to 65 on others.
We timed every VM and gave the orderer the quickest. At 2d1b594, with ten gateways and three [homes](../docs/operations.md#homes), two rising runs of `growth.toml` kept up with 30,000 a second for their last 21 s, and none failed.
`ship`'s p99 was then 466 and 323, against 79 and 53 at 3,000 a second. **No cluster held 30,000 for a full minute with none failed.** [The journal](scale-out.md) has every run, and each role's CPU.

Each row below is one rising run at c80fa50, with gateways of 8 cores. The bound is a p99 of 120 for `ship`, which is 1.5 times the largest cluster's at 3,000 a second.
The hosts were noisy, and a star marks a run in which a lower rate was over the bound.

![The rates that 1 to 16 gateways held](plots/scaling.svg)

| gateways | homes | highest rate within the bound | highest rate that it kept up with | `ship`'s p99 there | what stopped it |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 | 2,500\* | 2,500 | 74 | the run went no higher |
| 2 | 0 | 4,000 | 5,000 | 131 | the same |
| 4 | 0 | 5,000\* | 10,000 | 143 | the same |
| 8 | 2 | 12,000\* | 20,000 | 172 | the same |
| 16 | 5 | 9,000 | 16,000 | 154 | the orderer's thread, on a slower VM |

On `tangled.toml`, whose keys have no clean partition, 4 and 8 gateways kept up with the same rates, and were within the bound at 10,000\* and 12,000. In both runs with 8, the second home was added under load, in 0.4 s.

At 15,000 a second, commits were back at 90% within 1.3 s of a power loss of the orderer's leader, and a home's leader's caused no pause. The replicas caught up 15 and 4 s after their restarts.
At 30,000 commits were back within 0.9 s, but one of two such runs **failed its check with late effects**, and the other was overloaded.

That 15,000 was on crowded hosts, where `ship`'s p99 over the whole run was 4.5 s. **There are not three good runs at 15,000 or above.**
[Three problems are open](scale-out.md#left-open). In one of them, a gateway that could not reach the services nearly stopped all deliveries.

### At twice the capacity

A gateway refuses new workflows while a probe of the log queues, and [keeps their places](../docs/runbooks.md#overload). These runs, which commit 205a276 records, offered about twice the capacity, side by side with the earlier controller.

| three runs; what is short of CPU | commits, as a share of the earlier controller's | p99 of the work that was let in, s | seconds until waits were normal |
| --- | --- | --- | --- |
| a gateway on one core | 82%, 92%, 87% | 2.1, 3.4, 1.5 | 0, 8, 12 |
| the replicas on one core | 87%, 87%, 88% | 4.3, 7.2, 4.9 | 6, 11, 8 |

**All three aims are missed.** A workflow lives for seven seconds and costs most at its end, so the first wave is let in before any delay shows. A stricter setting kept the p99 at about 1 s, but committed only 70% of the capacity.
A gateway now also has a ceiling from its own cost. In two shorter runs, one core with a capacity of about 950 a second committed 888 and 1,086, with a p99 of 0.8 and 1.0 s. The leader [has none](overload.md#a-ceiling-from-the-leader-lost-its-race).
We kept this controller because it lets callers in by their order, and draws fewer needless refusals. [The journal](overload.md#the-third-round) has its race with CoDel and a gradient limit.
`surge.toml`, on the whole of a 32-core VM, had no failed workflow in three runs. The longest that one was kept out was 35 s.

### Cliffs

Just before and after bdaf479 we drew 418 random workloads that are feasible on paper, and 12 had a *cliff*: failed workflows, bystanders that wait, or a backlog that outlasts its cause. None broke a promise.
Eleven have one cause. **An account runs dry while its last funds are held by workflows that mostly abort.** One form of that was fixed by that commit, and [the rest is not](cliffs.md).
If a budget can run out, keep it as a record with a bounded add, which [makes no queue when it sells out](scarcity.md). No workload of records alone had a cliff.

### Sizing

These rules are for workflows like Tidewater's. Check them with [`sluice bench`](../docs/bench.md) on your own machines.

| for | allow |
| --- | --- |
| a few hundred workflows a second | three machines of 4 cores, each a replica and a gateway. This is an estimate from the CPU above |
| 3,000 a second | three replicas and three gateways, of 8 cores each. With 4 cores each the p99 was 236 |
| a gateway | at least four cores, and more by the next table; 1 GB; 5,000 open files for each 1,000 workflows a second. Have one to spare |
| a replica | a machine of its own; 2 GB; a disk that syncs in under a millisecond |
| its disk | 72 bytes for each outcome, so 19 GB for a day at 3,000 a second; up to 8 GB of log while another replica catches up; any backlog; and the embedded records |
| submitted workflows | half as much CPU again in the runtime |
| a Python worker | a core for each 170 workflows a second, besides your own code |
| one record | exact overwrites by code: 500 a second on loopback, and 150 between machines 1 ms apart. By a model: about two. Bounded adds have no limit of their own |
| the network | a workflow waits for about 17 round trips, so keep workers, gateways and replicas close |

The figures for disks and for one record were measured on [earlier code](earlier-performance.md).

| to scale out | allow |
| --- | --- |
| the orderer | three machines of 8 cores, with the quickest single thread that you can get. Plan on 15,000 workflows a second. Its followers do the same work, so they must be as quick as its leader |
| homes | none up to 10,000 a second. Beyond that, one for each 7,500, of three machines with 4 cores. At 10,000 a home's thread was 36 to 70% busy, and a slow one could not clear a backlog |
| gateways | one of 8 cores for each 1,500 a second within that bound, or for each 2,500 with a longer wait. With 20,000 open files, one stops near 4,000 |
| PostgreSQL | 3,000 workflows a second, [on two databases](#on-two-databases), if no row gets more than about 20 exact overwrites a second. `postgres.toml` did not keep up with 4,500. A database has [one lane](folded-lane.md), so homes and gateways do not raise that. The other rates here are for the stub inventory |

## The page before level 6's last runs

This is what the page said at 2746131c. [level-6-figures.md](level-6-figures.md) has what was measured again.
Unless stated otherwise, a figure comes from [`sluice bench workloads/FILE`](../docs/bench.md) with a fresh seed, on one 32-core AMD EPYC VM. The run broke no promise, and no workflow failed.
Lists give every run. Figures marked † are from code before level 6, or from early in it.

### On two databases, at 2746131c

`real-day.toml` submits its workflows, with the inventory and the ledger in two PostgreSQL servers. A round trip between processes takes 1.4 ms. It ran whole, in turn with 0.4.0.

| added wait | 0.4.0 | this version |
|---|---|---|
| median | 37,249; 89; 92 | 55, 55, 55 |
| p99 | 125,827; 2,721; 2,208 | **123, 106, 111** |
| p99.9 | 148,061; 5,364; 10,578 | 1,197; 657; 732 |
| p99 of `ship`, the commonest workflow | 43,689; 134; 140 | 76, 74, 76 |
| CPU for each commit, in gateways and replicas | 5.79, 4.02, 4.06 | 3.13, 3.14, 3.05† |

The host withheld about a core from the first run of 0.4.0, in which 146 workflows failed, and at most 0.4 from the others. **The tail is the queues of the popular rows:** see [where the time goes](where-the-time-goes.md).
Effects left within 24 ms of their commit at p99.

With [a carrier that may refuse](../docs/services.md#a-database-and-a-call-that-may-refuse), **3,000 orders a second had a p99 of 254, 249 and 257,** and a median of 165 to 181 (`refusing-carrier.toml --for 42s`).

### Beside earlier versions, at 2746131c

`tidewater.toml` runs its workflows directly, against stubs. It ran with `--for 60s`, in turn with 0.3.0. This version is [about 1.4 ms slower](popular-rows-apart.md) than 0.4.0 at the median.

| | 0.3.0 | 0.4.0† |
|---|---|---|
| added wait, median | 14.6, 15.5, 14.4 | 15.4, 14.8, 14.8 |
| p99 | 28, 122, 36 | 36, 88, 29 |
| CPU for each commit, in gateways and replicas | 2.48, 2.67, 2.38 | 2.70, 2.56, 2.55 |
| in Go workers | 0.82, 0.88, 0.80 | 0.86, 0.82, 0.81 |

`postgres.toml --for 60s` has its records in one PostgreSQL server. Its median was 25, 24 and 23†, and its p99 48, 48 and 49†.

The first version, with `--claims begin`, [collapses under this load](baseline.md). On `tidewater.toml --scale 0.1 --for 30s` its p99 was 11.2, 12.5 and 13.8 s, against 27, 20 and 18 ms†.

### Under rate limits, at 2746131c

In `throttled.toml` with the rates configured, under 0.01% of requests drew a 429. With `--learn-rates`, 0.26% of the carrier's and 0.36% of the mail service's did. Both drained in about 2 s†.

### Under faults, at 2746131c

Each workload ran whole, and all but `real-faults.toml` on earlier code†. Recovery is the longest time from a fault until commits were back. All rows but that of `real-faults.toml` [may understate it](recovery-figure.md).

| workload | what fails | recovery | added wait, median | p99 |
|---|---|---|---|---|
| `failover.toml` | leaders and gateways are killed, paused or cut off | 0.8 s | 16 | 967 |
| `stalls.toml --durable` | workers are paused and killed | | 22 | 459 |
| `gray.toml`, at 1,500 a second | leaders and gateways are starved, slow or hidden | 2.7 s | 17 | 1.9 s |
| `real-faults.toml`, at 1,500 a second | a zone, each database, a gateway and the leader | 3.6 s | 71 | 6.0 s |
| `disaster.toml` | disks, nodes, workers, and mail for 45 s | 0.8 s, not counting a 4 s stop of all replicas | 20 | 6.9 s |

In `stalls.toml` no workflow was lost, and 0.2% of the model steps that killed workers had finished were paid for again†.
`disaster.toml` does not [submit](../docs/durable.md) its workflows, so 1,165 were lost with their workers. Its last delayed effect was delivered 54 s after the last workflow ended†.

### Beside its peers, at 2746131c

[`make peers`](../peers/README.md) ran the systems in turn at 750 workflows a second†. The machine was shared, so trust the CPU more than the waits. Sluice has three replicas, and each peer runs a plain saga on one node.

| | CPU for each workflow, workers included | added wait, p99 | lost updates and wrong values |
|---|---|---|---|
| Sluice | 4.1, 3.8, 4.4 | 20, 18, 143 | 0 |
| DBOS | 11.8, 11.3, 12.2 | 241, 51, 93 | about 1,800 a run |
| Restate | 13.8, 14.6, 13.6 | 97, 244, 93 | about 1,800 a run |

### Sizing, at 2746131c

These estimates are for workflows like those above, and rest mostly on earlier runs†. Check them with `sluice bench` on your own machines.

| for | allow |
|---|---|
| a few hundred workflows a second | three machines of 4 cores, each a replica and a gateway |
| 3,000 a second | three replicas and three gateways, of 8 cores each |
| PostgreSQL | **6,000 a second** with six gateways, and at most 12,000 with eight. About 20 exact overwrites a second of any row, unless its collection allows chains |
| a gateway | at least 4 cores, or 8 for each 1,500 a second; 1 GB; 5,000 open files for each 1,000 a second. Have one to spare |
| a replica | its own machine; 2 GB; a disk that syncs within a millisecond |
| its disk | 72 bytes for each outcome (19 GB a day at 3,000 a second); 8 GB of log; any backlog and embedded records |
| submitted workflows | half as much CPU again in gateways and replicas |
| details in the history | 6 to 12% more CPU there, and 2 kB of each follower's disk for each workflow |
| a Python worker | a core for each 170 workflows a second, besides your code |
| one record outside PostgreSQL | 150 exact overwrites a second between machines 1 ms apart, or about two by a model. Bounded adds have no limit of their own |
| over 10,000 a second, without PostgreSQL | a home of three 4-core machines for each 7,500. Give the orderer three 8-core machines with equally quick threads, and plan on at most 15,000 |

**Past a database's capacity, the excess waits.** Its lane keeps its rate, so a minute at twice the capacity takes about two to commit. Meanwhile a popular row takes only about five exact overwrites a second, and those who need it wait about twice as long as others.
Submitted workflows [wait in the log](starting-work.md) until the database can take them, and start once.

### Aims that are missed, at 2746131c

| aim | result |
|---|---|
| a p99 of 200 between the faults of `real-faults.toml` | 109 in one run on a quiet VM, and 7.5 s† on a crowded one |
| 0.7 of 0.4.0's CPU | 0.77† |
| a p99 of 100 in `postgres.toml --scale 1.5` | 12.6 s† |
| 200 commits a second on `crowded-row.toml`'s row | 184† |
| a p99 of 25 on stubs | missed in every run |
| a quarter of the cheapest peer's CPU | a third† |
| 7,500 a second on one machine | about 6,400† |
| 30,000 a second, and 16 round trips for a `ship` | neither† |
| a p99 of 1 s at twice the capacity | 4.3 to 7.2 s† if the replicas are short of CPU |
| no collapse under feasible traffic | [12 of 418 random workloads](cliffs.md)† had one, eleven because an account ran dry. Keep a scarce budget as a record with a bounded add |
