# Level 6's figures on one machine

These are all the runs behind [the performance page](../docs/performance.md), apart from those on separate machines. None was left out, or repeated for a better figure.
Each section had a fresh 32-core AMD EPYC VM that ran nothing else. Its host had other tenants: *withheld* is the cores that it kept from the VM, on average over the run and its check.

Waits are the added wait's median, p99, p99.9 and longest, in ms. CPU is in ms a commit, for gateways and replicas + workers. A run is `sluice bench workloads/FILE.toml`.
Unless a row says otherwise, it had no violation, no effect in doubt and no failed workflow.

## Beside 0.4.0

8a7891cf and 30ebb663 took turns, in the order of the rows. The fixes after 8a7891cf were not timed.

| workload | version | seed | withheld | waits | `ship-hot`'s p99 | release lag's p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `real-day` | 0.4.0, with **120 failed** | 3682182290 | 1.1 | 34,105; 126,119; 150,239; ∞ | 46,302 | 1,163 | 6.03 + 1.75 |
| | new | 2601842113 | 0.1 | 52; **114**; 941; 2,784 | 1,008 | 22 | 2.69 + 1.19 |
| | 0.4.0 | 1999729832 | 0.7 | 103; 3,988; 59,635; 64,174 | 1,575 | 73 | 4.07 + 1.35 |
| | new | 2280172166 | 0.5 | 56; **233**; 2,081; 5,756 | 959 | 39 | 2.78 + 1.24 |
| | 0.4.0 | 3818697138 | 0.5 | 95; 3,390; 20,220; 24,865 | 666 | 46 | 4.09 + 1.37 |
| | new | 1725273425 | 0.3 | 54; **120**; 1,078; 4,108 | 1,116 | 22 | 2.76 + 1.22 |
| `tidewater --for 40s` | 0.4.0 | 1051175425 | 0 | 14.2; 26.4; 241; 1,452 | 171 | 13 | 2.43 + 0.77 |
| | new | 183942914 | 0 | 14.5; 25.4; 330; 1,318 | 284 | 12 | 2.26 + 0.77 |
| | 0.4.0 | 590893856 | 0 | 14.3; 38.5; 846; 1,501 | 886 | 12 | 2.37 + 0.77 |
| | new | 1548630704 | 0 | 14.9; 27.9; 817; 1,435 | 866 | 13 | 2.27 + 0.79 |
| | 0.4.0 | 2300094227 | 0 | 15.0; 28.7; 847; 1,473 | 924 | 13 | 2.60 + 0.81 |
| | new | 719160035 | 0 | 15.3; 26.9; 472; 1,512 | 491 | 13 | 2.33 + 0.80 |

**The p99 of 200 was missed in one run of three.** That run's slow seconds lay mostly between 50 and 80 s, and its host withheld the most. We did not record when it did so.
The CPU is 0.68 and 0.67 of 0.4.0's in the two pairs without a collapse, against an aim of 0.7. The host withheld more from 0.4.0, which may flatter that ratio. On stubs the median is 0.3 to 0.6 ms worse.
Gateways peaked at 825 to 937 MB, against 556 to 640 in 0.4.0's two sound runs. The leader's thread took 137 to 146 µs a commit, and was 40 to 43% busy. One status got no answer in the third run, and one with chains.

`crowded-row` had one pair, and refuses its excess by design. The row took 167 commits a second in 0.4.0, with 14,435 refused (seed 3932837777), and 179 now, with 13,471 refused (3019533140). The bystanders' p99 was 25 and 22.

The first version, 6b9d0a1, ran `tidewater.toml --claims begin --for 30s` once (seed 254647208). It had committed 20,748 of about 90,000 after 30 s, and then stopped answering. We ended it after 70 s, unchecked.

## The final code alone

At 8a7891cf, on the same VM, with about 0.1 core withheld. The targets ask for three whole runs of each, and there was time only for these.

| workload | seed | waits | CPU | also |
| --- | --- | --- | --- | --- |
| `real-day --chains --for 80s` | 2216243747 | 56; 104; 1,063; 2,211 | 2.71 + 1.19 | The p99 of `ship-split` was 107, and of `ship-hot` 1,157 |
| `audited --for 60s` | 2997385395 | 53; 94; 380; 1,517 | 2.56 + 0.92 | |
| `refusing-carrier --for 42s` | 196797985 | 168; 227; 1,002; 6,456 | 3.07 + 1.19 | |
| | 3843928570 | 162; 218; 823; 4,620 | 3.06 + 1.19 | |
| `rush` | 3983074352 | 18,996; 60,510; 76,178; 79,772 | 3.39 + 1.33 | It drained at 5,037 a second, just over the aim, with 1.024 attempts. Status always answered. Replicas peaked at 2.8 GB, and gateways at 1.6 |

## Backlogs and outages

At 2746131c, on a starved host, but for `ledger-dead` at a7d45e59 on a quiet one. Each ran once, though the targets ask for three.

| workload | seed | withheld | waits | CPU | attempts | result |
| --- | --- | --- | --- | --- | --- | --- |
| `rush` | 606619444 | 3.5 | 39,758; 109,528; 129,649; 133,580 | 3.94 + 1.43 | 1.024 | **Missed:** it drained at 2,996 a second, against 5,000. Status always answered. Replicas peaked at 2.6 GB |
| `lost-leases` | 378003930 | 2.6 | 129; 16,885; 18,755; 22,584 | 3.35 + 3.01 | 1.286 | Met: none waited over 30 s |
| `extra/half-the-cores` | 1616410640 | 2.1 | 76; 3,476; 28,427; 32,691 | 2.80 + 1.14 | 1.006 | Normal at once, but that proves little: the p99 away from the fault was 1,967 |
| `extra/million` | | 2.1 | | | | **Stopped by us after 600 s, and so not checked** |
| `extra/carrier-out` | 2297041549 | 0.7 | 135; 120,544; 124,386; 154,787 | 3.98 + 1.31 | 1.348 | Met for `pick` and `receive`, with a p99 of 253 and 264. **Missed:** normal after 53 s, against 20. One status got no answer |
| `extra/ledger-dead` | 469352672 | 0.05 | 1,406; 42,905; 60,968; 83,257 | 3.75 + 1.34 | 1.222 | `pick` and `receive` had a median of 63 and 70, and a p99 of 6.9 s. **Missed:** not normal when the load ended, 50 s after the fault |

An earlier run of `ledger-dead`, at 2746131c, lost its figures to a mistake in the script that summed them up.

**What binds.** In `rush` the leader's thread was 57% busy, and a commit cost the whole machine 8.7 ms, so the cores are the likeliest limit. We took no profile.
The outages' backlogs drained at 3,600 to 4,500 a second, arrivals included. A 20 s outage is gone in 20 s only at 6,000. The outages were not run again on the final code.

**A backlog ends in a long tail.** `rush` ended with 30 s at under 200 commits a second, and its slowest shapes overwrite popular rows.
`million` had committed 1.305 million after 450 s, or about 2,900 a second. For the next 125 s it made 0 to 340 a second, and it had not finished. It had aborted 5% by then, where `rush` aborts 2.4%.
We did not find out why, nor what memory its replicas took.

## The drills

At b62b0591, whole and once each. Under 0.1 core was withheld.

| workload | seed | waits | p99 away from faults | each recovery, ms |
| --- | --- | --- | --- | --- |
| `failover` | 4241666621 | 18; 1,022; 2,119; 4,819 | 28 | 88; 543; 226; 462; 1,027 |
| `disaster` | 1836723857 | 23; 8,218; 20,301; 52,274 | 250 | 0; 85; 871; 202; 7,740 |
| `stalls --durable` | 617025225 | 21; 631; 7,080; 13,642 | 27 | |
| `gray` | 1953210980 | 16; 3,557; 4,543; 26,444 | 20 | 1,287; 1,225; 1,760; 5,082; 2,688 |
| `real-faults` | 17834629 | 58; 5,781; 6,397; 8,464 | 96 | 2,741; 586; 447; 937; 360 |

`disaster` lost 1,141 direct workflows with their workers, and took 52 s to drain. Its 7,740 includes the 4 s in which all replicas are down. **Its report has no finite recovery for the isolation at 130 s.** About 3,000 a second committed in those ten seconds, and we did not look further.
`gray` is worse than [before](earlier-performance.md#under-faults-at-2746131c), when its p99 was 1.9 s. With one run of each, we do not know whether the code or the seed did that.

## The ordinary shop

`oracle.py --control --rate 100` on quiet hosts, with no violation. The aim is a p99 of 300.

| commit | options | median and p99 of each run |
| --- | --- | --- |
| a7d45e59 | `--seconds 60`, with all agents in one interpreter | 97 and **1,112**; 1,969 and **9,510**; 4,065 and **8,471** |
| d85b63b7 | `--seconds 40 --processes 4` | 82 and 261; 95 and 299; 85 and 265 |
| d85b63b7 | the same, with `concurrency = 64` and `connections = 32` | 81 and 256 |

The commit, the length and the processes all changed at once, so the gain has no one known cause.

## The peers

`bin/peers --within 500ms --for 45s --seed 76041` at d85b63b7, once for each system, in turn. CPU includes the workers and the databases. No workflow failed.
Wrong results are lost updates and wrong final values. The searches of DBOS with plain statements and of Sluice had 0.6 and 0.7 core withheld, and the others under 0.1.

| system | offered a second | commits a second | median | p99 | CPU | wrong results |
| --- | --- | --- | --- | --- | --- | --- |
| Sluice | **3,001** | 2,931 | 57 | 108 | 5.1 | 0 |
| | 4,244 | 4,095 | 156 | 17,371 | 5.2 | 0 |
| | 5,974 | 3,484 | 18,601 | 69,377 | 6.1 | 0 |
| Restate | 589 | 579 | 97 | 211 | 20.7 | 1,534 |
| | 839 | 822 | 138 | 219 | 19.4 | 2,250 |
| | **1,007** | 979 | 156 | 252 | 18.3 | 2,819 |
| | 1,200 | 1,163 | 373 | 764 | 16.9 | 3,498 |
| DBOS, plain statements | **589** | 580 | 80 | 125 | 26.7 | 1,513 |
| | 705 | 680 | 4,561 | 7,336 | 26.3 | 2,126 |
| | 839 | 513 | 11,724 | 17,725 | 26.4 | 2,814 |
| | 1,200 | 519 | 25,014 | 34,696 | 23.7 | 5,264 |
| DBOS, its transactions | 150 | 148 | 87 | 127 | 32.0 | 287 |
| | 214 | 209 | 92 | 141 | 31.0 | 457 |
| | **254** | 249 | 88 | 167 | 31.1 | 557 |
| | 298 | 278 | 2,820 | 4,034 | 36.3 | 777 |

Sluice's last try, at about 3,570, was cut off by our limit of time. So it carries at least 2.5 times what Restate does, and 3.0 by the rates that held. The target was twice.
Its CPU is 0.28 of Restate's at those rates, which misses the older aim of a quarter. We did not profile the peers, and each has one worker process, which may be what limits it.
