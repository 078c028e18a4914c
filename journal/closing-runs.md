# The closing runs

The latest runs are [in the last section](#level-5-in-turn-with-030). Those above [level 4](#level-4-on-two-databases-and-under-faults) are from before 0.2.0.

**Conclusion of those earlier runs.** No run had a violation, an effect in doubt or a failed workflow. Tidewater's CPU is 0.81 to 0.86 of 70e1150's, on a host whose crowding flatters that ratio.
**One 32-core machine did not hold `growth.toml` at `--scale 0.25`**, and nor did 70e1150 on it. `postgres.toml` had a p99 of 2.7 s, whose cause is not known.

Every run is here, each with a fresh seed and each checked. Unless a section says otherwise, it had a 32-core EPYC VM to itself. Times are in ms.
*Host wait* is how long the VM waited for its host's cores, in core-seconds.

## Beside 70e1150

The two commits were timed alternately, with the same seed on both sides. Each cell is 70e1150, then 0d10ce2. The strict p99 at 0d10ce2 equals the p99; 70e1150 does not report it.

**The host wait was greater in 70e1150's runs**, and it raises both the CPU and the waits. It covers a whole round of the three benchmarks below, which took 180 s.
On a quiet host, 70e1150 took 3.63 to 3.72 ms a commit, and `ship`'s p99 was 23 to 25 ([less-cpu.md](less-cpu.md)). Against those, the ratio is about 0.95 and the tail is no shorter.

`tidewater.toml --for 60s` (20 s warm-up, 3,000/s):

| seed | committed / aborted (both) | p50 | p99 | `ship` p50 | `ship` p99 | runtime CPU | workers' CPU | CPU ratio | rethinks | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1346118549 | 117,398 / 1,833 | 23.5, 15.8 | 170, 31.9 | 24.5, 16.3 | 148, 27.7 | 3.00, 2.34 | 1.31, 1.15 | 0.81 | 109, 100 | 176, 18 |
| 1346118550 | 117,628 / 1,954 | 21.5, 17.2 | 202, 63.1 | 22.2, 17.8 | 182, 53.8 | 2.95, 2.47 | 1.29, 1.18 | 0.86 | 98, 92 | 177, 73 |
| 1346118551 | 117,873 / 1,885 | 20.9, 15.1 | 191, 30.8 | 21.7, 15.5 | 156, 24.6 | 2.85, 2.32 | 1.23, 1.14 | 0.85 | 111, 92 | 161, 45 |

At 0d10ce2, for each commit (gateways + replicas + workers, first seed): 8.8 log commands; 17.0 + 5.3 + 10.2 = 32 writes; 7.6 + 9.3 + 15.2 = 32 switches (32, 33 in the others); 57 + 58 + 27 = 142 kB allocated.
p99.9 406, 691, 838; release lag p50/p99 4.2/14, 4.3/28, 4.0/12; peak open 19,731-19,954; peak RSS 733-740 MB; 0.14-0.15 repairs a workflow.

`hot-exact.toml --for 30s`:

| seed | committed / aborted (both) | p50 | p99 | `ship` p99 | `ship-hot-exact` p50 | its p99 | runtime + workers CPU | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1346118649 | 29,378 / 600 | 12.8, 11.3 | 23.0, 18.6 | 20.7, 17.3 | 17.1, 14.8 | 38.4, 24.0 | 3.51, 2.87 | 0.82 |
| 1346118650 | 29,167 / 619 | 11.7, 13.7 | 20.2, **39.2** | 19.1, **35.5** | 15.1, 17.9 | 27.0, **158** | 3.28, 3.05 | 0.93 |
| 1346118651 | 29,274 / 615 | 11.8, 11.4 | 20.1, 19.1 | 19.0, 17.7 | 15.4, 14.9 | 26.9, 26.0 | 3.37, 2.90 | 0.86 |

The worse run is in the round of 0d10ce2 with the most host wait. Its cause was not established.

## The orderer's thread

`go test ./internal/txn -run '^$' -bench SteadyState/growth -benchtime 1x`, at 5fa687e, which is the last commit without submitted workflows, and at 0d10ce2.

| for each workflow | 5fa687e | 0d10ce2 | ratio |
| --- | --- | --- | --- |
| time to apply, µs | 24.7, 31.0, 30.4 | 28.6, 32.9, 29.0 | 1.16, 1.06, 0.95 |
| allocations | 32.65 | 32.60 | 1.00 |
| bytes allocated | 6,158 | 6,534 | 1.06 |
| bytes of log | 1,395 | 1,424 | 1.02 |

The means differ by 5%, and one commit's runs by 25%. So these show no loss of over 10%, but they cannot rule one out.

## The other workloads, at 29d81ac

One run each, at the full rate and, but for `growth`, the full length. All had 0 violations, 0 in doubt, 0 failed and no repeated model step.

| workload | seed | committed | added wait p50 / p99 | `ship`'s | host wait | |
| --- | --- | --- | --- | --- | --- | --- |
| `stalls` | 3365123592 | 292,853 | 14.7 / 29.1 | 15.1 / 24.1 | 5 | the slowest lease expiry was 3,096; 1,258 were lost with their worker |
| `failover` | 3808944058 | 295,669 | 18.1 / 936 | 18.5 / 979 | 11 | the slowest recovery was 776 |
| `disaster` | 833170813 | 383,014 | 20.3 / 6,205 | 20.7 / 6,236 | 5 | recovery 800, lease expiry 3,148; 1,161 lost with their worker; 147,516 effects held, and a drain of 40 s |
| `growth --scale 0.25 --for 60s` | 4107034330 | 295,510 | **4,678 / 17,402** | 4,691 / 17,400 | 5 | **it did not hold**: about 6,400 commits a second, of 7,500 offered |
| `surge` | 1062232430 | 241,164 | 160 / 11,839 | 218 / 11,010 | 14 | before, in and after the surge: 18 / 468, 730 / 12,857 and 20 / 8,602. The p99 of each second was under 45 from 15 s after it |
| `sell-out` | 4196564188 | 93,531 | 12.7 / 20.3 | 13.0 / 19.5 | 1 | 22,952 were declined |

**One machine did not hold a quarter of `growth`.** The longest waits rose steadily, by about 0.35 s each second, to 18 s. A commit took 2.41 ms in the runtime and 1.03 in the workers.
In `surge`, commits reached 7,400 a second for 5 s, and then stayed near 5,200 while the backlog cleared.

## A quarter of `growth` beside 70e1150, and three more, at d7b7f2b

On another such VM. All had 0 violations, 0 in doubt and 0 failed.

| workload | seed | committed | added wait p50 / p99 | `ship`'s | host wait | |
| --- | --- | --- | --- | --- | --- | --- |
| `growth --scale 0.25 --for 40s`, at 70e1150 | 2871940553 | 147,256 | 865 / 33,640 | 823 / 33,398 | 64 | 5,000 to 6,100 commits a second under load, at 3.02 + 1.24 ms of CPU |
| the same at d7b7f2b | 2871940553 | 147,256 | 6,604 / 10,344 | 6,636 / 10,341 | 37 | 5,600 to 6,300, at 2.49 + 1.02 |
| `postgres-faults` | 2244274602 | 146,235 | 32.8 / 10,703 | 33.9 / 10,034 | 107 | recovery 2,195, lease expiry 3,123 |
| `sell-out-slow` | 448737564 | 93,444 | 13.8 / 22.1 | 14.2 / 21.0 | 3 | 22,903 were declined |
| `postgres --for 45s` | 3529836795 | 73,391 | 32.1 / **2,748** | 32.8 / 62.6 | 3 | 737 were declined |

**70e1150 does not hold a quarter of `growth` on this machine either**, so this one pair shows no loss of capacity. The median is longer now and the p99 shorter, as one expects of admitting callers in order.
The likely cause is that the machine is full: the gateways, replicas, stubs and workers took 4.4 ms a commit, which is 33 cores at 7,500 a second. The highest rate that it holds was not measured.

**`postgres` had a long tail, on a quiet host.** It kept up with its rate, but the worst second's p99 rose from 0.6 s to between 6 and 12 s within 35 s. `ship` was not affected.
At 3b041d9 its p99 was 47 to 68 ([deciding-writes.md](deciding-writes.md)), so **this may be a regression**; the two were not timed alternately.
Which shape waited was not recorded, and neither the cause nor whether the wait would have gone on rising is known. `postgres-faults` took 2.2 s to recover, where [an earlier run](fault-runs.md) took 0.7 s; its host was crowded.

Not run on a quiet machine: `model-heavy`, `edges`, `smoke`, `tangled` and `workloads/extra`.

## On an overloaded machine, at 18992d9

These shared 32 cores with other work, at the load averages shown, so their waits say nothing of speed. All had 0 violations, 0 in doubt and 0 failed.

| workload | seed | load | committed | added wait p50 / p99 |
| --- | --- | --- | --- | --- |
| `smoke` | 351119719 | 230 | 1,330 | 12 / 38 |
| `edges` | 2326083735 | 172 | 17,363 | 8,302 / 11,036 |
| `tangled --scale 0.2 --for 50s` | 2489835468 | 106 | 17,905 | 100 / 597 |
| `extra/short-stalls` | 820049587 | 83 | 53,954 | 909 / 3,566 |

## PostgreSQL, again

`postgres.toml --for 45s` was timed alternately at 9946a6c and c7befe2, with the same seed on both sides. No run had a violation, an effect in doubt or a failed workflow.
**The long tail is real, and older than 9946a6c.** In the one quiet run only `ship-split` was known to wait long. Whether c7befe2 is worse still cannot be told, since its host was more crowded.

| seed | commit | p50 / p99 | `ship`'s p99 | the worst shape's p99 | host wait |
| --- | --- | --- | --- | --- | --- |
| 1747747482 | 9946a6c | 5,153 / 31,618 | 29,669 | `recount-hot`, 39,326 | 260 |
| 1747747482 | c7befe2 | 457 / 21,282 | 17,279 | `ship-split`, 30,745 | 338, with the run below |
| 593252583 | 9946a6c | 33.8 / 3,222 | 66.1 | `ship-split`, 19,727 | 5 |
| 593252583 | c7befe2 | 154 / 19,396 | 10,878 | `recount-hot`, 29,698 | 92 |
| 2949466036 | 9946a6c | 65.6 / 10,874 | 151 | `ship-split`, 25,790 | 29 |
| 2949466036 | c7befe2 | 128 / 14,524 | 8,629 | `ship-split`, 27,742 | 54 |

`failover.toml` at c7befe2, seed 4039529726, committed 354,234 of 359,935 workflows, with none failed and no violation. Its p50 and p99 were 19.1 and 851, and its slowest recovery 683.

## Level 4: on two databases, and under faults

**`real-day.toml` misses its p99 of 200 in four runs of four,** and its aim of 1 s for each shape. `gray.toml` meets its three aims, and `real-faults.toml` its aim for recovery but not for the calm wait, each in one run.
No run had a violation, a failed workflow or an effect in doubt, and none was repeated.

`real-day.toml`, whole, at 417f4c0a. None was lost.

| seed | 1385916715 | 1559440692 | 944084315 | 865394215 |
| --- | --- | --- | --- | --- |
| host wait | 60 | 65 | 28 | 5 |
| committed after the warm-up | 291,662 | 293,009 | 292,431 | 292,773 |
| added wait, p50 | 85.9 | 84.9 | 76.5 | 79.6 |
| **p99** | **631** | **259** | **245** | **230** |
| p99 of `pick` | 138 | 112 | 99 | 104 |
| `put-away` | 154 | 135 | 119 | 123 |
| `receive` | 154 | 117 | 103 | 108 |
| `return` | 298 | 247 | 235 | 193 |
| `ship` | 159 | 129 | 115 | 120 |
| `ship-split` | 1,388 | 640 | 323 | 524 |
| `ship-hot` | 3,102 | 930 | 1,712 | 1,040 |
| `recount-hot` | 4,307 | 1,520 | 1,928 | 1,621 |
| `rebalance-hot` | 4,586 | 2,370 | 2,159 | 1,654 |
| the longest wait | 4,685 | 2,456 | 2,185 | 1,730 |
| release lag, p99 | 39.7 | 38.4 | 32.9 | 35.0 |
| drain, s | 2.6 | 2.3 | 1.8 | 1.6 |
| CPU for each commit, runtime + workers | 3.87 + 1.40 | 3.86 + 1.39 | 3.63 + 1.33 | 3.65 + 1.33 |

The last run's host was quiet, so crowding does not explain the miss. The long waits are in the shapes that use the hot record or a manifest.

The faults were played at e9954618, which has the same code, whole and at their own rates.

| workload | seed | host wait | committed | p50 / p99 | calm p99 | release lag p99 | drain, s | lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `failover` | 1761294732 | 6 | 294,921 | 16.3 / 967 | 27.5 | 322 | 1.1 | 0 |
| `disaster` | 553446764 | 6 | 382,805 | 20.4 / 6,854 | 35.3 | 61,181 | 54.1 | 1,165, with their workers |
| `stalls --durable` | 2551424172 | 9 | 295,340 | 22.1 / 459 | 30.1 | 17.6 | 2.9 | 0 |
| `real-faults` | 1324734455 | **401** | 190,009 | 122 / 7,860 | **439** | 144 | 2.9 | 0 |
| `gray` | 2593527457 | 3 | 221,053 | 16.5 / 1,884 | 18.7 | 403 | 0.9 | 0 |

- `failover` recovered from the leader's kill, pause and isolation in 0.3, 495 and 514, and from a gateway's kill and pause in 72 and 785.
  **0.3 is too short for an election.** The report [counted a commit that was already on its way](recovery-figure.md), so its recoveries here are lower bounds.
- `disaster`'s slowest recovery was 760, from a gateway's pause. The report gives 0.1 for the leader's wipe, and nothing for the kill of all replicas. It held 148,783 effects. Its drain was 40 s at 29d81ac, and the two were not timed in turn.
- `stalls` repeated 823 model steps in all, and 0.17% of the 4,814 that killed workers had finished. The slowest lease expired in 3,109.
- `real-faults` recovered from the zone in 2,685, the ledger's failover in 1,365, the inventory's kill in 252, a gateway's pause in 2,788 and the leader's kill in 405. The inventory itself was down for 3 s, and needed 2.3 s more to take writes.
- `gray` recovered from a hidden, starved and delayed leader in 1,403, 1,014 and 805, and from a starved and delayed gateway in 2,358 and 2,660. The worst settled p99 was 30.3, and the longest wait 31 s.

Not run on this code: the timing in turn with 7b7186fe and with 6b9d0a1, Python workers, the peers, `growth.toml` and the rig. The gateway was split into packages after these runs (90ae593c), and was not timed again.

## Seeds, the outside check and a long run, at d27219d9

- **One of 78,500 fresh seeds failed.** In 7307646652476 a purchase is sent 571 ms after its option expired. It was [traced later](bugs/hold-aged-by-another-logs-time.md).
- **The whole outside check ended with an error,** with seed 442678. 99 trials ran to their end, but the checker met a cut-off line in the record of `turns`, and so gave no verdict by promise. [The cause was in the check](outside-check.md#a-cut-off-line-ended-a-whole-run).
- `real-day.toml`, with its load lengthened to 30 minutes and `--scale 0.5`, ran on 16 cores beside other tests. Its 2,701,733 workflows had no violation, and a p99 of 249 ms. The replicas grew from about 780 to 855 MB.

## The final code of level 4

Each benchmark had a fresh 32-core EPYC VM to itself. Every run is here, and none was repeated.

### In turn with 0.2.0

7b7186fe and c10f4370 took turns, with `--for 60s`, so about 120,000 workflows count in each run. Each cell is 7b7186fe, then c10f4370. No run had a violation, an effect in doubt, or a failed or lost workflow.
A host wait covers a run of `tidewater` and the run of `postgres` after it.

| workload | seed | p50 | p99 | p99.9 | `ship`'s p99 | runtime CPU | workers' CPU | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tidewater` | 1157270220 | 15.5, 14.2 | 33.3, 28.1 | 927, 945 | 25.7, 23.0 | 2.45, 2.37 | 1.97, 0.80 | 19, 15 |
| | 1157270221 | 16.1, 15.2 | 33.5, **53.8** | 621, 435 | 26.9, **41.8** | 2.62, 2.56 | 2.05, 0.85 | 55, 4 |
| | 1157270222 | 15.8, 14.2 | 36.6, 28.9 | 948, 936 | 27.2, 23.1 | 2.50, 2.39 | 1.97, 0.81 | 22, 2 |
| `postgres` | 1157270320 | 35.3, 24.7 | 127, 48.2 | 656, 484 | 60.4, 42.2 | 3.26, 3.11 | 2.20, 0.93 | 19, 15 |
| | 1157270321 | 38.7, 23.6 | 286, 47.5 | 1,230; 1,003 | 74.1, 41.3 | 3.23, 2.98 | 2.17, 0.89 | 55, 4 |
| | 1157270322 | 33.7, 22.6 | 186, 49.5 | 1,512; 810 | 65.1, 39.3 | 3.19, 2.86 | 2.17, 0.86 | 22, 2 |

The clear gains are PostgreSQL's wait and the workers' CPU. 7b7186fe waited longer for its host in every pair, so the runtime's 2 to 4% on stubs shows nothing.
**The worst p99 on stubs is the new code's,** on a quiet host. Its cause was not traced.

### On two databases, on a crowded host

**`real-day.toml` collapsed in three runs of three,** whole, at a53f402c. The VM waited for 5 to 8 cores on average, where [the runs at 417f4c0a](#level-4-on-two-databases-and-under-faults) had a host wait of 5 to 65 in all.
Crowding is the likely cause, and it has collapsed earlier code too. But this code had no run on a quiet host, so **a regression is not ruled out.**

| seed | host wait | result |
| --- | --- | --- |
| 2583029714 | 2,480 | The last workflow ended at 255 s, after 120 s of load. Our time-out of 300 s came before the report, so the run is **not checked** |
| 2583029715 | 1,834 | The last ended at 261 s, and at 265 s the cluster did not answer the bench. **Not checked,** for the same reason |
| 2583029716 | 1,548 | **1,382 of 300,192 failed,** with `CODE_UNSPECIFIED`. No violation, and none lost or in doubt. p50 53,220, p99 144,083, release lag p99 495, drain 4.1 s, CPU 6.53 + 1.88 |

Over 1% of `ship-split` and of `recount-hot` failed. We did not keep the reasons.

### Rate limits

`throttled.toml`, whole, at a53f402c, on the same VM after those runs. Neither run had a violation, an effect in doubt, or a failed or lost workflow.

| rates | seed | host wait | 429s from the carrier | from the mail service | p50 / p99 | release lag p99 | drain, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| configured | 2583029717 | 63 | 0.00% | 0.00% | 20.0 / 46.5 | 47,763 | 1.8 |
| `--learn-rates` | 2583029718 | 1 | 0.26% | 0.36% | 17.3 / 815 | 48,658 | 2.0 |

### In turn with the first version

6b9d0a1, with `--claims begin` as in [baseline.md](baseline.md), and 9beaeb32 took turns on `tidewater.toml --scale 0.1 --for 30s`. That is 300 a second, and only about 3,000 workflows count in each run.
Each cell is 6b9d0a1, then 9beaeb32. No run had a violation, an effect in doubt, or a failed or lost workflow.

| seed | p50 | p99 | runtime CPU | workers' CPU | host wait |
| --- | --- | --- | --- | --- | --- |
| 3361978972 | 5,913; 13.1 | 11,233; 26.8 | 14.9, 6.16 | 2.02, 1.30 | 0.5, 0.2 |
| 3361978973 | 6,908; 12.2 | 12,528; 20.3 | 15.6, 5.54 | 2.16, 1.16 | 0.7, 0.2 |
| 3361978974 | 7,295; 10.8 | 13,807; 17.8 | 15.3, 4.94 | 2.04, 1.01 | 0.5, and 89 with the run below |

The seconds are mostly the price of claiming at the start ([race.md](race.md)). 6b9d0a1 also has `--claims lazy`, which was not timed, and nor was any other rate.

### Under faults

`real-faults.toml` ran whole at 9beaeb32, with seed 2583029719 and a host wait of 89. It committed 189,639, with no violation, and none failed, lost or in doubt.
**Its waits were far longer than at e9954618, though its host wait was less:** p50 1,209, p99 10,327, calm p99 7,548 and release lag p99 2,119. It drained in 3.0 s, and a commit took 5.02 + 4.09 of CPU. The last two faults came 7 s late. The cause was not traced.
By [the mended figure](recovery-figure.md), it recovered from the zone in 2,830, the ledger's failover in 849, the inventory's restart in 373, a gateway's pause in 2,926 and the leader's kill in 1,238.

Not run on this code, for lack of time: `failover`, `disaster`, `stalls`, `gray`, Python workers, the peers and separate machines.

### On another VM

Those two results made us suspect [the new rules for an overfull lane](overfull-lanes.md). So we ran each workload once more, whole, at 9beaeb32, on a 32-core VM whose host wait we could not measure.
Neither had a violation, an effect in doubt, or a failed or lost workflow. They do not explain the bad runs, and do not replace them.

| workload | seed | p50 / p99 | |
| --- | --- | --- | --- |
| `real-faults` | 5519031 | 74.6 / 5,618 | calm p99 121, slowest recovery 2,728, drain 2.1 s, CPU 4.45 + 3.94 |
| `real-day` | 7730412 | 85.9 / **307** | p99 of `ship` 168, `ship-hot` 804, `recount-hot` 1,314 and `ship-split` **2,929**. Release lag p99 37, drain 1.4 s, CPU 3.56 + 1.36 |

We began a run of `real-faults` without those rules, and stopped it at once when the first came out well.

`make release` passed at a34fac3c, and the tutorial passed from that wheel. [The seeds](closing-seeds.md) and [the outside check](outside-check.md#the-whole-check-after-the-last-change) have their own entries.

### Was the collapse a regression?

**Three pairs show none.** 91efcfc8 and be277c5f took turns on `real-day.toml --for 50s`, and each cell has them in that order. Both kept up, with no violation, and none failed, lost or in doubt.

| seed | host wait | p50 | p99 | `ship`'s p99 | `ship-split`'s | runtime CPU | workers' CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2583029814 | 202, 136 | 146, 101 | **5,432; 1,866** | 268, 196 | 29,193; 21,334 | 3.87, 3.73 | 1.35, 1.29 |
| 2583029815 | 9, 43 | 82.1, 86.3 | 208, 327 | 121, 139 | 536; 2,085 | 3.76, 3.76 | 1.34, 1.34 |
| 2583029816 | 2, 3 | 77.8, 79.7 | 172, 189 | 115, 118 | 258, 294 | 3.58, 3.63 | 1.29, 1.30 |

In each pair the run with more host wait was the slower. No host was as crowded as in the collapses, so these runs do not compare the two under overload.

## Level 5, in turn with 0.3.0

ae0300e5 and 66987e21 took turns on a 32-core EPYC VM that ran nothing else, with `--for 60s` and fresh seeds. The round's last fixes came later, and were not timed.
Every run is here. None had a violation, an effect in doubt, or a failed or lost workflow. Each cell is ae0300e5, then 66987e21. A host wait covers a run of `tidewater` and the run of `real-day` after it.

| workload | seeds | p50 | p99 | p99.9 | `ship`'s p99 | runtime CPU | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tidewater` | 3866220912, 2006986467 | 14.6, 15.4 | 27.6, 35.8 | 474; 1,024 | 23.9, 25.3 | 2.48, 2.70 | 56, 75 |
| | 1112800611, 586139921 | 15.5, 14.8 | 122, 88.3 | 964, 586 | 25.2, 65.8 | 2.67, 2.56 | 38, 8 |
| | 3788486593, 1424994598 | 14.4, 14.8 | 36.3, 28.5 | 1,125; 599 | 23.4, 24.4 | 2.38, 2.55 | 50, 55 |
| `real-day` | 2690991359, 325866397 | 94.4, 117 | 1,082; **2,673** | 4,189; **27,981** | 173, 215 | 3.86, 4.24 | 56, 75 |
| | 1041518066, 762514256 | 88.9, 85.0 | 896, 500 | 1,786; 1,650 | 138, 124 | 3.89, 3.90 | 38, 8 |
| | 2490330216, 3595952660 | 83.3, 96.3 | 803; **2,554** | 2,138; **9,030** | 134, 144 | 3.79, 4.05 | 50, 55 |

By the medians the runtime takes 3 to 5% more CPU. On two databases the tail is worse in the two runs that waited longer for their host, though 0.3.0 waited about as long. That was not traced.
