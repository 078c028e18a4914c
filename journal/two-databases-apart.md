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
