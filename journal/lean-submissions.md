# The applying thread, apart from seals and verdicts

**Conclusion.** This part of a workflow fell from 83 µs to about 32. **The aim was 12, and is missed.** Nothing moved to another thread: all came from doing less.
With [lean seals](lean-seals.md) the whole thread takes a third of what it did, where the target was a quarter. A second machine could take another 11 µs at most, and a home 5.

## The problem

A workflow of `real-day.toml` cost the replicas' one applying thread 155 µs in a replay of a leader's log, and 270 in [the live leader](where-the-time-goes.md). 12,000 a second leave it 83.
Over half had nothing to do with the order of commits. In a replay of 145 µs that part was 83:

| µs a workflow | |
| --- | --- |
| steps, and deleting them and the input at the end | 17.6 |
| decoding | 10.9 |
| checkpoints | 10.2 |
| Submit, Watch, Take and the grant | 12.1 |
| the outbox: two effects, their jobs and their reports | 8.6 |
| outcomes: four lookups, a row, a tombstone and the list | 4.9 |
| encoding replies | 5.0 |
| prefetching | 4.7 |
| the loop, sweeps and heartbeats | 9.2 |

**How it was measured.** `sluice tape play` replays 32 s of a leader at 730 commits a second. The machine was shared, and one build gave anything from 107 to 170 µs.
So builds ran *in turns*: their threads were pinned to one core at the same time. **Compare only within a row.** Every change here left the replies' checksum as it was.

## What a live leader adds: cold caches

The same replay, with the thread's own CPU time, in two runs:

| before each entry | µs a workflow |
| --- | --- |
| nothing | 151, 159 |
| it moves to another core | 182, 190 |
| it sleeps for 1.5 ms | 246, 237 |
| both, as a goroutine does | **290, 266** |
| both, before every twelfth entry | 198, 149 |

That is the whole difference. It is not replies (a follower's replay is 12% quicker), queries or the collector's assists. Every part is slower alike, since others use the core while the thread sleeps.
So the remedy is to touch less code and memory, and the excess shrinks as the rate rises: at 12,000 a second a wake serves twelve workflows.

## What each change gained

| change | thread, before and after | the process | |
| --- | --- | --- | --- |
| short inputs and steps lie in the row | 118.7, 106.8 | 230, 175 | A step was a row of its own, with a key, a text, a place in a checkpoint and a deletion. Now it is appended to its submission, and becomes a blob only if its grant ends or it outgrows 2 kB |
| Submit, Watch, Take and steps are lent by the decoder; a repeated offer changes nothing | 113.8, 109.8 | 186, 182 | 77 allocations fewer |
| a running submission is in no tree or map | 109.8, 104.0 | 182, 173 | A lease lists its grants and forgets them in bulk. Only a list of running submissions pays, with one pass over them. Leases are searched for overdue grants every 10 s, and not every second |
| an outcome waits for its checkpoint as bytes (`table.Archive`) | 112.7, 108.7 | 185, 184 | An id and its tombstone share one trip to memory, also in the store's filter |
| a step loads only the front of its row, which has the id | 93.0, 91.2 | 160, 157 | |
| a busy log has a checkpoint every 16 s, and not every 4 | 128.8, 127.4 | 205, 175 | Pebble writes 1,269 bytes a workflow for 1,753 |
| prefetches are loads | 49.5, 47.6; 50.0, 47.0; 62.4, 59.8 | | See below |
| a step's place in its row is prefetched too | 56.0, 55.2; 72.4, 71.1; 51.8, 51.8 | | |
| a Submit looks for its id once, and more replies are encoded directly | 60.9, 59.5; 63.7, 62.0 | | |
| with 340,000 waiting: a line's head is found without a search, and a stored outcome is read once | 99.6, 98.1; 100.2, 100.4 | | Within the noise. Grants fell from 5.3% of the profile to 4.0 |
| with 340,000 waiting: a caller's question is prefetched, and allocates nothing | 67.6, 65.9; 74.6, 69.5 | 179, 132; 166, 135 | The steady tape beside it took 51.2 and 58.8 |

The design had found 6% for steps in the row, with a text replaced at once. Here nothing is compared or replaced until somebody reads the steps, and then level 5's code does it. That code is also the test's oracle.

**Prefetches were being dropped.** Large entries were no cheaper than small ones, and steps cost the same with no prefetching at all. With every prefetch removed the thread took only 12% longer.
A load in the place of each made it 3 to 8% quicker, in every pair. Loading only each row's first line, or prefetching to the second cache, gained nothing. So this EPYC seems to ignore most of a long burst.
A load can fault, so a span now ends with its page, and nil is left out. Only amd64 was measured, and arm64 still prefetches.

**What rarer checkpoints cost.** A restart replays up to 16 s of log. At 3,000 a second and 47 to 52 µs in a follower that is 2.4 s at most, where 0.4.0's 4 s took 1.6. The bound of 256 MB is as it was, and comes after 7 s at 12,000 a second.
With all three replicas killed at 600 a second, on four shared cores, the bench's recovery took 1.35 s, against 0.83 with a checkpoint every 4 s. That is one pair. An earlier run, while the machine had nearly three times as much work as cores, took 6.2 s.
Changed rows also stay in memory for longer. In one pair of the script `reports_stall_the_whole_cluster.py`, a replica peaked at 1,150 MiB against 900, and at 2,170 before any of this work.
A quiet log keeps its 4 s, and so does one with a backlog, whose rows leave memory only through checkpoints. The sweep and the filters do as much for each second as before. A search of marks asks for a checkpoint.

**A wrong argument.** The search for overdue grants first rested on "nobody sets a grant's end within 10 s". An old overflow did, and [replicas diverged](bugs/grant-expires-on-one-replica.md) in the simulator. An index must follow from the rows, whatever they hold.

## Why nothing moved to another thread

Each was measured as a bound before it was built, in turns, three times, on the lean code.

| | thread, µs | |
| --- | --- | --- |
| as it is | 49.7, 50.4, 50.1 | |
| the outbox and the outcomes in a home | 43.1, 46.0, 45.7 | A real home, whose feed the orderer must still write, and whose returns it must read. With its own log, the replicas' whole CPU rose from 1.38 to 1.98 ms. In the same process it would spare that log, but the orderer reads the built-in outbox directly for calls, undos and intents |
| no submissions at all | 38.9, 37.7, 38.5 | The bound for a second machine with the rows, steps, grants and watches. The orderer would still need each grant, to fence it, and would feed each outcome. It asks about a submission in some forty places, each of which would need a rule for a late answer |
| decoding on another goroutine, large entries | 60.7, 75.1, 56.1 and then 61.2, 76.2, 58.2 | The third try, and the third with no gain: the commands then come from another core's cache |
| the same, small entries | 59.4, 65.2, 50.9 and then 68.7, 82.0, 66.6 | Waking the decoder costs more than decoding |

A fourth tape, with a home and no submissions, gave 64 to 69, which we cannot explain. It had twice the checkpoint's bytes, and was not looked into.
The designs had put the first two at 70 µs together. Most of that was work which nobody needed. So a second machine would now buy a fifth of the thread at most, with more CPU in all, and a second history to keep consistent in every checkpoint, restore and recovery.

These were rejected on paper.

- **Encoding replies behind the thread** (2.5 µs). A reply points into rows that the next command changes, and to copy it costs as much as to encode it.
- **Steps in pages that nobody reads** (2.5 µs), by the number of their grants. One slow workflow keeps a page alive, and every checkpoint would write six times the bytes.
- **Fewer commands.** A Watch, a Take and the second Report's own handling cost about 1.2 µs together, by the profile. They matter to a gateway, and not here.

## What else gave nothing

Prefetching an entry's bytes, a follower's payload, a worker's row and the memory of new effects and outcomes: 47.6 and 46.4, 47.0 and 48.0, 59.8 and 59.6. It was taken out.

## All together

Each build replayed its own log of 600 commits a second, in turns. The later one, a8ac04c5, also has the lean seals.

| µs a workflow | 01e99e32 | a8ac04c5 | ratio |
| --- | --- | --- | --- |
| the thread | 171, 126, 172 | 62, 41, 65 | 0.36, 0.33, 0.38 |
| the process, with Pebble and the collector | 276, 234, 277 | 92, 70, 94 | 0.33, 0.30, 0.34 |

`tidewater.toml`, which has no submissions or lanes, took 46, 54 and 69 µs before, and 36, 49 and 57 after. The process took 87, 93 and 114, and then 50, 64 and 74.

Three live replicas on four shared cores took 1.87 ms a workflow at 600 a second before, and 1.38 to 1.56 after. At 900 a second they took 1.03. At such rates most of that is each entry's syncs and packets, which did not change.
They were not measured at 3,000 a second, and **nothing has run at 12,000.**

## What is left

Of about 52 µs, seals and verdicts have 20, and decoding and prefetching them 4. The outbox with its jobs has 10, submissions with their steps 11, outcomes and peeks 3, and heartbeats and sweeps the rest. No function has 6%.
The floor is about 1 µs, for hashed keys and opaque bytes with no waits or checkpoints. A workflow still passes through a dozen messages of 400 to 900 bytes, of which a few fields are set.

## The attempt to break it

A tester who had not written this read the inputs and steps in rows, the leases' lists of grants, the archive and its filter, the borrowed commands, the reused replies, the checkpoints that are put off and the loads of `prefetch`. Nothing was found.
Three upgrades from 0.4.0, node by node under 450 submitted workflows a second on two databases, reached level 6 with no violation and no failed workflow.
