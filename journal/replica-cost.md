# What a replica costs around its state machine

The pacer, and applying entries on a reader's goroutine, were later deleted: see [tuning.md](tuning.md).

## The problem

At 1,000 workflows a second three replicas used 3.1 cores, and the state machines a small part of that.
At 900 a second the leader made 21,000 context switches and 56,000 system calls a second, and each follower
13,000 and 22,000. An entry went from a socket's reader to the loop, the log's writer, the loop, the machine
and a socket's writer, and each step woke a thread. The cost was in the number of entries, and in the wake-ups of each.

## How it was measured

`tidewater.toml` on a quiet 32-core VM, from its 14th second. CPU is that of the three replicas, from
`/proc`. A *round* is a command that a probe sends as a gateway would, 60 times a second: it includes the way to
the leader and back. Figures are the median of three runs, with the range. The probe is not in the repository.

## The options

Windows of 3 s, with the same state machine throughout. From the third row on the variants took turns in one cluster,
where later windows have a larger store and cost up to a tenth more. Each of the last three differs from the third in one constant.

| | 1,000/s: cores | round p50, ms | 3,000/s: cores | round p50, ms |
| --- | --- | --- | --- | --- |
| before (f1d03cf) | 3.08 (2.91–3.16) | 1.90 | 4.24 (4.21–4.31) | 2.84 |
| turns, and a spare follower | 1.93 (1.88–1.99) | 1.69 | | |
| and a calm monitor thread | 1.61 (1.57–1.67) | 1.63 | 3.26 (3.26–3.37) | 2.33 |
| **and entries 1 ms apart** | **1.18 (1.12–1.39)** | 1.93 | **2.62 (2.45–2.75)** | 2.40 |
| no spare follower (`spareEvery` 0) | 1.91 (1.89–2.04) | 1.56 | 3.27 (3.24–3.37) | 2.06 |
| every Task on the machine's goroutine (`maxErrandBytes` 0) | 1.69 (1.54–1.79) | 1.72 | 3.53 (3.37–3.60) | 2.13 |
| three threads instead of ten | 1.57 (1.41–1.68) | 1.63 | 3.14 (2.85–3.15) | 2.13 |

- **Turns** (`turn.go`). The Node is behind a mutex, and whoever has news runs it and writes the packets. A follower's
  reader syncs the log itself. The leader's readers answer queries, and apply small entries, if the machine is
  free. If such an errand lasts from one tick to the next, another goroutine takes over the reading.
  Applying on the spot is the least of this: its gain is within the drift between windows.
- **A spare follower** (`pacer.go`) gets its entries every 10 ms, and both get them at once after 2 ms without a commit.
  That saves 0.3 cores at 1,000/s and nothing at 3,000/s, and a round loses 0.1 to 0.3 ms by not taking the quicker of two.
  Its log is always the shorter, so it cannot win an election; its pre-vote makes the other campaign at once (`outrun`).
- **A calm monitor** (`threads/monitor.go`). Each sync woke Go's monitor thread, which then slept 20 µs at a time: 55% of a
  follower's context switches. A setting that only the environment can carry stops that, so a replica execs itself once.
  It leans on how Go 1.26 behaves. If that changes, the cost comes back and nothing else does.
- **Spacing** (`spacer.go`) is a real trade: 0.3 ms a round at 1,000/s, so about 1 ms a workflow, for a quarter of the CPU.
  Below 1,000 entries a second nothing waits. One caller in a closed loop now gets no more than that.

## What was not kept

A write and sync of 1.1 kB in an otherwise idle process, two runs. Sleeping alone cost 65 and 58 µs.

| | CPU, µs | p50, µs |
| --- | --- | --- |
| write and `fdatasync` | 379, 386 | 270, 288 |
| `O_DIRECT` and `O_DSYNC` | 348, 349 | 242, 256 |
| the first, without telling Go's scheduler | 169, 164 | 264, 270 |

Direct writes gain too little for a second way of writing the log. The third row is how the monitor was found; but a
stuck disk would then stop the whole process at its next collection. Three threads save little, and had the worst p99
of all, 17 ms. In a young log one write in 75 extends the file, and takes 710 µs instead of 280; that was left.

**Wrong guesses.** That removing the hand-offs would be most of the gain: a quicker round makes more entries.
That the tail was collections: marking now takes 12 to 38 ms.

## New ids

Each replica looks for the outcome of every new id. With 5 million rows a miss in Pebble took 12 to 21 µs, filters and
all. One Bloom filter over those keys (`store/filter.go`) takes 0.4 µs, and 8 MB. It is rebuilt 500,000 rows a checkpoint,
so with 50 million it is missing for some minutes after a start. Beyond 170 million its 256 MB let more keys pass.

## The tail

Steps of the machine that took 5 ms were first touches of huge pages, as the heap crept upwards. A goroutine now touches them
ahead (`heap.touchAhead`), for about 100 MB more memory at full load: in a profile of 45 s no such fault fell to anything
else, against 560 ms of them before. All three replicas also took their checkpoints at the same instant, and now take turns.
That was not measured alone.

## Where it ended

Windows of 7 s. "After" also has the cheaper state machine and the fewer queries of the same days. The start's host was
short of CPU in two runs, so the third, where neither was, is given in brackets.

| | before | after |
| --- | --- | --- |
| 1,000/s: cores | 2.99–3.08 (3.02) | 1.20–1.44 (1.20) |
| round p50, ms | 1.77–1.84 (1.80) | 1.53–1.76 (1.53) |
| round p99, ms | 3.7–10.5 (3.7) | 3.5–3.7 (3.7) |
| 3,000/s: cores | 3.72–4.31 (4.17) | 2.44–3.07 (2.44) |
| round p50, ms | 2.10–4.82 (2.10) | 2.06–2.48 (2.06) |
| round p99, ms | 5.7–18.6 (5.7) | 4.8–7.2 (4.8) |
| 225,000 commands and 90,000 queries a second: round p50, ms | 3.3–5.2 (3.3) | 4.6–5.3 (4.6) |
| round p99, ms | 7.2–12.5 (7.2) | 10.0–13.3 (10.0) |
| longest wait when a follower is paused, ms, 12 pauses | 2.0–3.2 | 1.7–6.0 |

The flood came from 20 links, to a machine that spends 2 µs on a command. Both versions carried it, the leader
on about three cores. **The new one is a millisecond slower there**, and why is not known. The real state machine is the limit long before.

CPU at 3,000/s is not halved, and a round there is 2 ms and not 1.5. A quarter of the leader's time is still Go's scheduler.

With the leader killed, the longest wait on the quiet VM was 64 and 94 ms before, and 91, 100 and 110 ms after. With more samples on
a busy machine, and replica 1 leading, it was 51 to 75 ms before (24 kills) and 53 to 72 ms after (23). Kills that caught no command
in flight are left out. A paused leader was not timed apart from `failover.toml`, whose slowest recovery was 720 ms at three tenths of the load.
