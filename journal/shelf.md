# Waiting work on disk

## The problem

Every submission was a row in each replica's memory, and the millionth stopped all intake. If each of Tidewater's workflows
sets a timer for a week, that takes six minutes. A list, a restore and a new schema each visited every row of their kind in one step.

## Where to keep sleepers

| option | verdict |
| --- | --- |
| In the homes | A commit, a wake and a cancel would be steps in two logs, each with its own rule for lateness, and placements would be pinned for days |
| In the orderer's Pebble | Chosen. Each of those is one step in one log, and backups and snapshots carry the rows with no new code |

A prototype with no Raft, random ids and inputs of 174 bytes gave this, in one run on six shared cores.

| million rows | bytes, row + index | inserts/s | read in µs, p50 / p99 | memory, MiB |
| --- | --- | --- | --- | --- |
| 1 | 139 + 24 | 152,000 | 17 / 52 | 118 |
| 10 | 136 + 25 | 123,000 | 23 / 111 | 287 |
| 30 | 134 + 24 | 80,000 | 31 / 138 | 355 |

It found two traps. A seek from the start of the index crossed tombstones for 122 ms, against 0.1 ms from a cursor. A cold read took 140 µs,
which at 5,000 wakes a second is 70% of the state machine's thread.

## What was built

**A row's place is invisible.** `Get` finds a row anywhere, `Edit` brings it into memory and into the indexes, and the end of the entry puts back
those that rest. The other choice was a second set of operations for rows on disk. The state machine looks a submission up in some forty places, and none had to change.

**Rows lie by state and birth, and not by id** as in the prototype. A page of a list is then one seek, where it would have been a thousand cold reads.
A Wake names births, so waking never reads the index of ids. The price is a second read for a lookup by id, and a fourth key.
With inputs of about 180 bytes, a sleeper takes 220 bytes of disk, against the prototype's 160.

**The leader logs what wakes.** The state machine could read the index itself, with no new command, while a goroutine only warmed the cache.
That is simpler, and was rejected on paper. On a disk that cannot make 10,000 reads a second, the machine would overtake the reader and wait for the disk,
and so would every workflow. With a logged Wake, the leader's own reads set the pace.

**Asleep is a flag, and not a public state.** It was a state at first. But the Python SDK of 0.2.0 raises on a state that it does not know, so
`status()` of any delayed workflow would have broken. A sleeper is shown as `WAITING`, as it always was.

**The clock is the log's** (W13). The design had a trusted time of day that follows a jump after ten minutes, and that can be early.

**A restore sets a watermark.** The design parked a sleeper only when it came due. But the log's clock loses the backup's age, so after
a backup of a day, rows would have been parked for a whole day, behind the operator's back. So the waker looks for those at once.
After two restores in a row, a sleeper that was not parked in between still waits out the first one's lost time when it is retried. That is late, and safe.

**A cursor stays at the first row that it found,** since the Wake may be lost. The model has this, and the race between an errand and a new sleeper.
Its first version failed: it let a sleeper be put off, for its time of day, before the watermark was looked at, and the sleeper then ran twice.
The code had the right order by luck. It is now the mutant `PUT_OFF_FIRST`.

**A stampede stays on disk,** beyond 1,000 for each name. That let one key's backlog, or a low priority, hold up all the name's timers.
So each priority has a line, and rows with keys share room for 50,000. A line for each key would be fair at any size, but needs memory for each key.

## Measurements

```sh
bin/sluice bench workloads/tidewater.toml --durable --asleep 20000000 --asleep-rate 45000 --stampede 1000000
```

**The first run at full size failed.** On 32 cores it was offered 75,000 sleepers a second, took about 45,000, and was stopped at its time limit during the restarts.
Two replicas passed 2.7 GB within the first minute, and one reached 3.8 GB. The sleepers on disk were not the cause. Each new one keeps about 1 kB until a checkpoint has
saved and released it, and a busy machine gave a checkpoint one step for each task until the next was due, 4 s later.
So 50,000 shelved rows now bring a checkpoint forward, and such a one gets half of the machine's time.

**Warming the store's cache was not enough.** In a stampede among 2.5 million, the two reads of each wake still took 55% of the machine's time, at about 13 µs each.
So the waker now hands over the bytes that it has read.

With 2.5 million on three shared cores, a replica had 550 MB of checkpoint and at most 1,055 MB of memory. It was back 0.6 to 1.1 s after a kill, and caught up from an empty disk in 14 s.

## Tests that changed

- `runSubmission` in `internal/txn/recurrence_test.go` looks its row up in each round, since a parked row no longer keeps its address.
- The scripts' world and the simulator's replicas run the waker. No script's output changed.
