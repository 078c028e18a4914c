# Two databases, on separate machines

## At 0.4.0

One run of each, on 14 VMs of 6 or 8 cores, with round trips of at least 2 ms and no standby. No machine was over half busy.

- `real-day.toml` for 180 s held, with a median of 115 ms and a p99 of 3,692. The top manifest's queue grew for the whole run, to 96 s. The lane's session was idle within a transaction in over half of its samples.
- `peak-day.toml` with no fault collapsed at 4,500 a second, to 2,100 commits and 6,000 aborts a second, with an idle lane. No profile was taken. A later replay showed that the replicas' applying thread was full.

## The question, once the replicas and the lane were rebuilt

One machine of 32 cores is about two thirds busy at 3,000 a second, and its links are proxies. So it cannot offer 6,000 with any slack, or 12,000 at all.

1. Does the real day's popular row keep up when a round trip takes 2 ms or more, by default?
2. Does the peak day hold at 6,000 with a standby for each database, and through the loss of a zone?
3. Does 12,000 hold, and if not, what binds?

The third sets the size: three replicas, eight gateways, two primaries and two standbys, three machines of workers, two of stubs, and one for the caller and the collector. `internal/lab/bench/separate-machines.sh` runs it, with profiles and samples of the lane from the start.

## The first trial, halfway through the rebuild

It had 21 AMD EPYC VMs of 6 or 8 cores, with PostgreSQL 15, and one run of each row. The hosts were crowded: they withheld 2 to 30% of a machine, and changed from run to run. An idle round trip took 1.2 to 4.4 ms at the median, and up to 25 at p99.
The code had the line, the window and the first leaner seals. In the first two rows the lane's gateway also leaked each batch. No run had a violation or an effect in doubt. **All three missed their targets.**

| workload | commits a second | added wait, median and p99 | failed |
| --- | --- | --- | --- |
| the real day for 120 s, on five gateways | held 3,000 | 209 ms; 55 s. `ship` had 200 and 524 ms | none |
| the peak day, with two standbys, on six | 3,700 to 7,600, in waves | 4.0 s; 47 s, away from the fault | 4,508, all overwriters of popular rows |
| the same with `--chains` | **1,900 to 4,200** | 34 s; unbounded | 10,042 |

- **The real day's popular rows still fell behind by default.** The leader's machine lost 30% to its host in that run. The start took 29 ms, the calls 47 and the commit 107, against 7, 18 and 35 on one machine. With the lane otherwise idle, the last row took 20 to 25 turns a second, where it needs 34.
- **The live thread took 130 to 140 µs a workflow,** where a replay took 55. It was 42% busy at 3,000, and 66% at about 5,000.
- **With chains it was 89% busy, and 43% of that was `intents.After`.** Each seal that waited on the hot row replayed all the lane's intents on that row. A longer lane made that dearer, which made the lane longer. A run on four cores never has a lane of thousands, so it had not shown this.
- The lane's sessions were mostly idle within a transaction, after their reads or their early writes. They ran a statement in about a tenth of the samples.
- After the zone's loss commits were back within 3.7 s, and within 5.5 with chains.

So the next round trips to remove are those of a popular row's turn, and any work that grows with the lane's length must go.

## The second trial, after the rebuild

The three questions stand, since the first trial had half of the changes and never offered 12,000. It gets eight gateways, and six machines of workers, so that the load is not what binds.

One belief was wrong. The peak day and its double spread the manifests over more rows, so the top one gets about 35 overwrites a second at every rate, and not 68 or 136.

It had 24 VMs of 4 to 8 cores, whose least round trip was 3 ms, and the code of 0693ddee. **The hosts withheld up to 60% of a machine, for 10 to 40 s at a time.** No run had a violation or an effect in doubt. All missed their targets.

| workload | commits a second | added wait, median and p99 | failed |
| --- | --- | --- | --- |
| the real day for 80 s | held 3,000 | 139 ms; 11 s. `ship` had 137 and 575 ms | none |
| the same for 70 s with `--chains`, while the ledger's machine and two gateways lost half | 2,050 to 4,200 | 256 ms; 4.7 s | none |
| the peak day with standbys and `--chains` | about 5,400, in waves | 11 s; 30 s, away from the fault | 352, all overwriters of popular rows |
| the same for 90 s, with the replicas on the quietest machines | about 5,200, and 840 while the ledger's machine lost 60% | 3.8 s; 24 s | none |

- In the third run the leader's thread was 94% busy at 5,400, at 175 µs a workflow. In the fourth the lane bound: its relay spent 100 µs on an intent, on a machine that lost a fifth.
- The window let 16,000 seals wait at the gate, so the median commit took 1 s, and the popular rows starved even with chains.
- A quiet machine in one run was often a starved one in the next. So [a lane now moves](nearest-relay.md) to the gateway with the shortest round trips.

12,000 was not offered, since 6,000 had not held.

## The third trial

The question is whether the peak day holds with the open followers, the mailbox, the steadier window and the cheaper thread, and what then binds at 12,000. It also tries a lane's move on real links, and more threads in each process.
It starts with some spare machines, and gives back those that a probe of 20 s finds the most starved.

Of 30 VMs of 8 cores it kept 21, with a least round trip of 2 ms. The hosts still withheld 2 to 25% of most, and over 40% of one or two in a run. The code was 64b2924f. No run had a violation, an effect in doubt or a failed workflow.

| workload | commits a second | added wait, median and p99, ms | start, calls and commit, at the median |
| --- | --- | --- | --- |
| the real day for 100 s, with `--chains` | held 3,000 | **74; 227** | 9, 26, 33 |
| the same for 70 s, by default | held 3,000 | 84; 839 | 9, 30, 37 |
| the peak day for 110 s, with standbys and `--chains`, before its fault | **held 6,000** | 146; 554 | 19, 30, 85 |
| its double for 70 s, with `--chains` | about 9,500, steadily | 8,372; 11,153 | 7,716, 50, 670 |

- By default the p99 was near 250 until a starved spell of 15 s, in which the top row fell behind.
- At 9,500 the leader's thread was 80 to 90% busy, at about 85 µs a workflow. This build's lane was also limited by its window, to about 11,500.
- A gateway's or the leader's machine passed 110,000 to 170,000 TCP segments a second, and a load's round trip rose from 2 ms to between 3 and 10. The network is tunnels, which use the machines' own cores.
- [More threads](threads.md#generous-while-the-machine-is-idle) took 8 ms off the median.

## The fourth trial

It asks whether the whole peak day gets through the loss of a zone, whether the real day holds for ten minutes, and what the highest steady rate is.

Of 32 VMs it kept 22, chosen in the same way, and the hosts again withheld up to 55% of single machines for tens of seconds. The code was 437cdafb, with `--chains`. No run had a violation, an effect in doubt or a failed workflow.

| workload | commits a second | added wait, median and p99, ms |
| --- | --- | --- |
| the whole peak day, with standbys | held 6,000, but for 10 s | 138; 4,418, away from the fault |
| its double for 90 s, on eight gateways | **held 12,000** | 176; 677 |

- After the loss of the zone and the ledger's primary, commits were back in 3.7 s. The longest wait was 14.5 s, and the p99 was over 1 s for arrivals of the next 20 s.
- **The peak day's calm p99 came from one spell.** The ledger's host withheld 20 to 40% for 10 s, and a trip took 10 ms in place of 3. Commits fell to between 1,800 and 3,000 a second, with the thread idle and 17,000 seals waiting for room. Other seconds had a p99 of 250 to 400 ms, and some 800.
- At 12,000 the leader's thread was 80 to 92% busy, at about 72 µs a workflow. The slowest 1% spent 585 ms in their commits.

The day of ten minutes was left for the final code.

## The fifth trial

It repeats the peak day and its double, with a window that widens when trips grow long. The real day of ten minutes follows them.

Again 22 of 32 VMs, at 9dc0a954, with `--chains`. No run had a violation, an effect in doubt or a failed workflow.

| workload | commits a second | added wait, median and p99, ms | after the zone's loss |
| --- | --- | --- | --- |
| the whole peak day, with standbys | held 6,000 | **105; 245,** away from the fault | commits in 4.1 s; the longest wait 10.5 s |
| the same again | held 6,000 | 140; 392 | 4.3 s; 10.0 s |
| the real day for ten minutes, on four gateways | held 3,000 | 70; 266. `ship-split` had a p99 of 338 | |
| the peak day's double, whole | 12,000 for 80 s, and then 10,000 | 674; 7,063 | |

- Those that arrived from 25 s after the kill had normal waits in the first run, and from 8 s in the second. The report counts from the zone's return, 20 s later.
- **12,000 has too little slack.** The leader's thread was 73 to 94% busy. In the last 45 s its host withheld 12 to 25%, the thread was full, and the backlog grew. Commits stayed at 10,000, with no waves.
- The leader was not sick enough to hand over, though both followers' machines were quiet.

## The sixth trial

It asks why the slowest 1% of the fifth trial waited in their calls, which one machine does not show: is that a starved gateway, a starved database, or a queue of Sluice's own?

Of 28 VMs it kept 22, at 2746131c, with `--chains`. They were idle when probed, but under load the hosts withheld up to half of one for 20 s. No run had a violation, an effect in doubt or a failed workflow.

| workload | commits a second | added wait, median and p99, ms |
| --- | --- | --- |
| the whole peak day, with standbys | held 6,000 | 109; 453, away from the fault. Commits were back in 3.9 s, and the longest wait was 9.1 s |
| its double for 90 s | **7,400 for 30 s,** and then about 10,500 | 12,313; 16,653 |

- **The question came from a misreading.** The report's slowest 1% includes the fault, and those waited in their calls for a new leader. Before the fault the slowest 1% spent 451 ms in their commits, and 46 in their calls.
- **Half of that 1% were `ship-hot` and `recount-hot`.** The p99 of each second's arrivals rises to between 500 and 1,000 ms for about 3 s at a time, while the median stays level. That fits a `rebalance-hot` whose model is asked again, and which claims the hot row meanwhile: 28 pauses in 140 s.
  Such a wait is serializability's. It leaves the other shapes half of the 1%, so at 6,000 the target is really one for their p99.5.
- **At 12,000 the lane bound before the thread did.** While its relay's host withheld 14 to 19%, the thread was half busy, and 25,000 seals waited. The relay spent about 60 µs on an intent, between the servers' turns.
  Its profile is flat: the four passes over an intent take two fifths, and allocation a fifth. Its trips were 3.5 ms against another gateway's 2.1, which did not [move the lane](nearest-relay.md). Once the host let go, the thread was full at about 11,000.

## The last trial

It gives the final design's figures: the peak day three times, the real day for ten minutes, both also without chains, and the double. It also asks whether a full leader's handover fires on real machines, and what that costs.

Of 32 VMs it kept 22, at 8a7891cf. Only fixes followed that commit. **These machines were worse than any since the second trial.** The least round trip was 3 ms, and a load's took 5 to 12. The unchanged workers needed a third more CPU than in the sixth trial.
On average over a run, the hosts withheld 1 to 1.5 cores from the first leader's machine, and up to 2.9 from a gateway's. No run had a violation, an effect in doubt or a failed workflow. **All missed their targets.**

| workload | chains | commits a second | added wait, median and p99, ms | after the zone's loss: recovery; longest wait; normal after |
| --- | --- | --- | --- | --- |
| the peak day with standbys, away from its fault | yes | held 6,000 | 251; 953 | 5.0 s; 16.1 s; 14 s |
| the same | yes | 6,000, with a backlog from the fault to the end | 235; 4,925 | 15.3 s; 18.4 s; not within 40 s |
| the same | yes | 6,000, but for 8 s at about 4,000 | 227; 3,339 | 6.0 s; 16.5 s; 27 s |
| the same | no | 6,000, with a backlog from the fault to the end | 269; 5,149 | 18.4 s; 146 s; never |
| the real day for ten minutes | yes | held 3,000 | 122; 571. `ship-split` had 760 | |
| the real day for two minutes | no | held 3,000 | 109; 3,886. `ship` had 282 | |
| the double for 80 s | yes | about 6,700 | 21,968; 35,175 | |

- Waits count as normal here once a second's p99 is within twice that of the seconds before the fault. The release lag's p99 was at most 393 ms, and every drain under 4 s.
- **Without chains the top rows fall behind for as long as the load lasts.** Their last workflows ended two minutes after the peak day's, at 30 to 70 a second. So that day was not run for ten minutes.
- **The leader's thread bound at 6,700,** at about 140 µs a workflow by the clock, where the fourth trial's machines took 72. Commits did not fall as the backlog grew.
- [A full leader handed over](outpaced-leader.md) three times, and never back and forth. In the double, 6,400 to 7,000 became 5,400 to 8,400, so **no gain is shown.** Both recoveries of over 15 s had a second change of leader, one by that rule and one by the older rule for a sick leader. Whether that caused them is not known.
- **That the code had not become slower is inferred,** from the workers' CPU and from [one machine's figures](level-6-figures.md). No older build ran on these machines.
