# The applying thread, apart from seals and verdicts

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
