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
