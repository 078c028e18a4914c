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
bin/sluice bench workloads/tidewater.toml --durable --asleep 20000000 --asleep-rate 46000 --stampede 1000000
```

**The first run at full size failed.** On 32 cores it was offered 75,000 sleepers a second, took about 45,000, and was stopped at its time limit during the restarts.
Two replicas passed 2.7 GB early in the load, and one reached 3.8 GB. It was not profiled, but the sizes fit this cause. Each new sleeper keeps about 1 kB until a checkpoint has
saved and released it, and a busy machine gave a checkpoint one step for each task until the next was due, 4 s later.
So 50,000 shelved rows now bring a checkpoint forward, and such a one gets half of the machine's time.

**Warming the store's cache was not enough.** In a stampede among 2.5 million, the two reads of each wake still took 55% of the machine's time, at about 13 µs each.
So the waker now hands over the bytes that it has read.

**The second run** had both changes, which were not measured apart. It loaded 20 million stages in 435 s, on 32 cores, with the disk in the page cache.
Tidewater had no violation. Each of the million that timed out started once, and none early, though every replica was killed and one emptied meanwhile. It is one run.

| | target | measured | |
| --- | --- | --- | --- |
| the replicas' peak memory | 1.5 GB | 1.62, 1.31 and 1.26 GB | missed by one |
| back after a kill | 10 s | 0.8, 1.9 and 1.0 s | met |
| an empty replica | catches up | in 97 s, for 4.8 GB of checkpoint | met |
| Tidewater's p99 beside the sleepers | 1.25 times | 187 ms, with a median of 23 | not shown |
| the same in the stampede | twice | 351 ms, with a median of 84 | not shown |
| how late the million started | | first 0.03 s, median 103 s, last 227 s | |

The busiest replica was seen at 1.55 GB during the load, which is fifteen times Tidewater's intake, and at 1.5 GB in the stampede. Between the two it had 1.2 GB, and with no sleepers 0.9 GB.

**The p99 has no good baseline.** The machine's cores waited 309 s for their host during this run, and 340 s during the much shorter run with no sleepers just before it.
That one had a median of 56 ms and a p99 of 199 ms, by which both targets would pass. An earlier build on a quiet host had 23 and 55 ms, by which they miss at 3.4 and 6.4 times.
Beside the sleepers the median equals the quiet one, and about a third of the seconds have a p99 under 60 ms, so they seem to cost little. The rest may be the host, or checkpoints and compactions.
The stampede's cost is real: the median rose about fourfold and stayed there, as the orderer went from 3,000 to 7,700 commits a second.
Next, repeat this on a quiet host. If the stampede still misses, let the waker's pace yield to the orderer's load.

**100 million,** by extrapolation, take 24 GB on each replica, and eight minutes to copy to an empty one. With inputs like these the bound of 32 GiB comes first, at about 90 million.
The filter of ids would reach its limit of 256 MB. After a restart it would take 13 minutes to fill, during which each new id reads the store.

## Left over

- A signal, a cancel or a question about one sleeper reads its row on the state machine's thread: two reads, which may be cold.
- The first list after a stampede crosses its tombstones there, too.
- Nothing was measured with a cold page cache, and no backup of millions was timed.

## Tests that changed

- `runSubmission` in `internal/txn/recurrence_test.go` looks its row up in each round, since a parked row no longer keeps its address.
- The scripts' world and the simulator's replicas run the waker. No script's output changed.

A second reader found both as strict as before. [stages.md](stages.md#the-attempt-to-break-it) has the attempt to break the shelf, with power losses, restores and an upgrade.
