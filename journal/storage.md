# Storage: a log of our own, and checkpoints in Pebble

## The problem

Every commit waits for a sync of the log on two replicas, so that sync must be short and steady. The
state can be tens of gigabytes, so it cannot be copied whole or held in memory. An earlier prototype
kept the log in Pebble, whose default memtables stalled under it.

All figures are from one 32-core virtual machine that was busy with other work (load average 40 to 90).
Compare them with each other, and not with another machine's.

## The log

8,000 synced writes of 16 kB after 3,000 to warm up, two runs each:

| | p50 | p99 | CPU per write |
| --- | --- | --- | --- |
| Pebble, with 16 MB memtables | 258 and 184 µs | 730 and 702 µs | 173 and 124 µs |
| a file that grows | 505 and 244 µs | 803 and 538 µs | 184 and 127 µs |
| a file that is written over | 243 and 99 µs | 486 and 247 µs | 78 and 48 µs |

With larger memtables Pebble did not stall in this test, and it beat a plain growing file, because it
reuses its own log files. So speed alone is a weak reason to write a log. We did (`internal/replica/wal`)
for three others as well: it starts no goroutine, so a simulator can crash it at any operation; it writes
each byte once; and a full disk is an ordinary error.

Old segments are reused. A young log has none to reuse, so a growing segment is filled with zeros 256 kB
ahead. We did not measure that step alone on a quiet machine.

One write is one record and one sync, and the next is not begun before that. So a bad record with a good
one after it is damage, and a bad last record is a torn tail. Damage to the last record looks like a torn
tail, which is safe: the replica then has an old disk, and [every start allows for that](returning-replicas.md).

The commit index is never written. An entry is readable by Raft before it is durable and only
acknowledgements wait, so a leader can apply what both followers have saved while its own disk is slow.
After a second stuck in one write, it hands over.

## The checkpoint

Every 4 s (at first 5) or 64 MB of log, the machine encodes what changed, 128 rows at a time between entries. Another
goroutine commits that as one Pebble batch with its log position, and flushes. Pebble's own write-ahead log is
off, since the Raft log is one. Pebble retries a flush to a full disk for ever and ends the process if it
cannot write its manifest, so `store` turns both into errors.

A snapshot is the rows of a Pebble snapshot, streamed into a second database and installed by one rename.
The leader keeps 128 MB of log before its checkpoint, and up to 8 GB for a follower that is catching up.

With three processes and a test machine, we wiped a follower of a cluster that held 790 MB, under about 10 MB/s of
new commands. It had caught up 4.0 s later with a peak of 131 MB of memory. No election was held, and the
slowest commit meanwhile took 21 ms. [Age](age.md) has a larger store.

## What is left

- Pebble's checksums are checked when a block is read. Damage to a cold table is found when a read, a
  compaction, the sweep or a snapshot reaches it, and not at start.
- Any damage sets the log and the checkpoint aside together, though one of them may be sound.
- A follower that is far behind is fed from disk on the goroutine that runs Raft, 2 MB at a time at most.
