# Age: 50 million outcomes on disk

## The problem

An outcome is kept for a day, which at 3,000 workflows a second is 260 million of them, and every Begin asks
whether its id is among them. No run had lasted long enough to have even ten million. The aim was that with
50 million a replica restarts in 10 s, that a blank one catches up under load with p99 under 100 ms, and that old ones expire.

```sh
bin/sluice age aged                                            # 44 s, 3.6 GB
bin/sluice bench workloads/extra/aged.toml --aged aged --seed 1 # $TMPDIR on the same file system, with 8 GB free
go test ./internal/lab/age -run '^$' -bench Begin -benchtime 500000x -aged $PWD/aged
go test ./internal/lab/age -run '^$' -bench Expiry -benchtime 1x -aged $PWD/aged
```

`sluice age` restores a made-up backup, of rows in the real format that expire at 3,000 a second. Their ids are
scattered, and the lab's own ids now are too, so that lookups and writes land all over the store.

Everything below ran on one 32-core virtual machine that was **shared with other heavy work**; the load average is given,
and about 9 of it is the run's own. Each figure is one run. The three replicas share the old tables as hard links, and so
share their page cache, and the network is loopback. A restored store has all its rows in Pebble's last level,
where a real one would have about nine in ten.

## What a Begin costs

Looking up a new id, on the state machine's own thread, 500,000 times:

| | mean | p50 | p99 | mean with the page cache emptied first (100,000 times) |
| --- | --- | --- | --- | --- |
| as it was | 36.9 µs | 22.9 µs | 200 µs | |
| with every table kept open | 13.4 µs | 13.1 µs | 37 µs | 139 µs |
| and with the last level's filters | 4.9 µs | 3.0 µs | 27 µs | 20 µs |

The store had 1,858 tables and Pebble keeps 1,000 open by default. And we had believed that our Bloom filters answered these
lookups, but Pebble's `Get` skips them in the last level, so each read a block. In the first full run lookups were 44% of
the leader's state machine. An iterator can be told to use the filters. These take 1.25 bytes an outcome, so
`--cache-mib` was 256 for these runs, though at 50 million 128 did as well. It is now 96 ([outage.md](outage.md)), as a filter in memory has since taken over these lookups. Tables stay at 4 MB, so that a filter which is not cached is a short read.
Under load, with cold processor caches, the profiles show 20 µs a workflow on a follower and 37 µs on a leader that is sending a snapshot.

## Restart, and a blank replica

Tidewater at full rate for 70 s. A follower restarts at 15 s, and one is wiped at 22 s. No run had a violation or a failed workflow.

| store | log in flight | load average | restart | blank replica | added wait p50, p99 | p99 at 62 s and 64 s |
| --- | --- | --- | --- | --- | --- | --- |
| empty | 8 MB | 8 to 12 | 1.1 s | 3.8 s | 7.8, 30 ms | 18, 14 ms |
| 50 million | 8 MB | 14 to 19 | 2.1 s | 42.1 s | 9.3, 87 ms | 83, 193 ms |
| 50 million | 1 MB | 14 to 21 | 1.7 s | 41.6 s | 9.0, 39 ms | 20, 19 ms |
| **50 million** | **2 MB** | 8 to 13 | **1.7 s** | **41.6 s** | **10.1, 51 ms** | 64, 65 ms |

The last column is for workflows that arrived in those seconds, and so were open when the snapshot ended. Some other seconds have
a p99 of 500 ms and more, at the same times in all four runs, so that comes from the seed's workflows and not from age.

- **The snapshot itself is not felt.** It goes in chunks of 256 kB, and is now paced, at 100 MiB a second by default (`--copy-mib`).
  That is about what the receiver could take anyway, so the pace is there for slower networks. The leader's peak
  memory was 1.1 to 1.2 GB against 0.8 GB with an empty store, and the receiver's 0.9 GB.
- **What followed it was.** The leader read the log that the follower had missed 8 MB at a time, while commits waited. (It now reads 64 kB at a time: [scaling.md](scaling.md#why-and-what-changed).) With 1 MB in flight
  that is gone, and with 2 MB it is smaller. We took 2, to leave room for ten times the rate, where it has not been measured.
- **The log waits.** It grew by 5.5 MB a second, and the leader kept it past its usual 128 MB, so one snapshot was enough. It keeps
  8 GB at most, which is 25 minutes here. By arithmetic, a day's 260 million take under 4 minutes; at 30,000 a second the 8 GB last
  2.5 minutes, and **a store of over about 180 million could never be copied at that load and this pace.**
- Three earlier runs at full rate, at load averages of 30 to 75, had p99s of 554, 2,371 and 1,910 ms, and caught up in 49 to 60 s.
  They were slow before their first fault too, and so was a run with an empty store. They show only that nothing broke.

## Expiry

An outcome is forgotten when its time is up, and a sweep of 100,000 rows with each checkpoint deletes it later. With all
50 million expired at once, 500 checkpoints took them to none and the store from 3,619 MB to 54 MB, in 95 s of work.
At a checkpoint every 4 s that round takes 33 minutes, so by arithmetic up to 12% of the rows on disk are expired ones.
The sweep began anew at every start, and a replica that restarted more often than it went round would never have reached
its last rows. Its place is now saved with the checkpoint.

## Memory that crept

In half an hour at 3,000 workflows a second the leader grew from 811 MB at three minutes to 978 at 27. We suspected the filter of outcomes, or Pebble's tables. **It was glibc.** Pebble's cache
is in C's heap, and is filled and emptied by whichever thread runs a goroutine. Each thread has an arena, and what is freed in one is of no use to another. A replica now has one arena (`heap/arena_linux.go`).

A store alone was given the checkpoints of such a run without the waits: 12,000 new outcomes and 25,000 short-lived rows each, fifteen to the minute. One run each, on four cores, in MB:

| "minute" | 3 | 12 | 27 | 54 |
| --- | --- | --- | --- | --- |
| resident outside Go's heap, before | 65 | 189 | 213 | 257 |
| **with one arena** | 37 | 78 | 81 | 82 |
| the filter | 1 | 3 | 8 | 20 |

From 3 to 27 it grew by 148 MB, where the leader grew by 167. It now grows by 44, as the cache fills. Reaching 54 took 99 s before and 106 s after; with one arena set from the environment, beside the first run, it took 100.

The real half hour was then run again, on separate machines (4eafca3, seed 763502). The leader had 783 MB at three minutes, 843 at nine, 848 at eighteen and 857 at thirty.

**What still grows is bounded.** The cache fills in some six minutes, and stays within `--cache-mib`. The filter takes 2 to 3 bytes an outcome, in steps, up to 256 MB. While it is renewed there are two, and Go adds a
quarter: 640 MB at the very most. An open table took 0.5 kB, and 16,384 may be open.

## What is left

- A snapshot is not resumed. A second of silence on its connection, or a new leader, starts it again.
- Lookups are made on the state machine's thread. At 30,000 a second, 20 µs each would take more than half of it.
- 260 million, separate machines, and a store that is larger than memory have not been run.
