# What a database has, and what it has lost

## Dropped tables

A shop's migration dropped Sluice's tables, and [the replay took stock twice](bugs/replay-after-dropped-tables.md). A database with no record of a commit is in one of three states: only the record is gone, a dump without the record was restored, or a backup from before the first commit was.

| option | verdict |
| --- | --- |
| keep the tables in a schema of their own | Alembic then leaves them alone by default. But `pg_dump -n public` leaves them out, so the same fault comes by another road, and every installed database would have to move |
| look for what the drop leaves behind, such as the function `sluice_unexpected` | `pg_dump -T 'sluice_*'` leaves the same, and does lose commits. So this says "dropped" where writes are missing |
| compare the rows with what each commit found | It works for a `put`, and the replay does that already. An add has no earlier value, since other programs add too |
| a random id for each making of the tables, which the log must know before a commit | It proves the loss of a database's very first commit too. That is all it gains, and each gateway would have to write to an empty database, which spoils restores |
| **trust the tables only if they show an earlier commit, and otherwise ask** | Chosen. It needs no new state, so it holds for old data and during an upgrade. Nothing commits between a loss and its end, so an earlier commit proves that the tables were there throughout |

The question has one answer for all three states, the first missing commit, since each leaves a prefix of the history. A yes-or-no flag would have left the dump without tables with no step.

The first version recorded a vouched statement as an empty intent, like the others. By reading, a later restore would then not have named it, since an audit passes over an intent that wrote nothing. It gets its key back instead.

**The other advice.** Each message and row of the manual that leads to a write was read for the same fault.

| advice | before | now |
| --- | --- | --- |
| `sluice replay`, `--inexact`, and `retry` of one lost commit | doubled an add or a statement | stop in a blank database |
| "has lost it: make it yourself", for a statement or a receipt | doubled it if only `sluice_calls` was dropped | "unless it is there", always |
| an intent that was in flight, with no verdict in the database | was retried, though its verdict may have gone with the tables | stays in doubt, unless the operator names a missing commit |
| "make its writes", after a row has changed | right if the tables are trusted | given only then, or on the operator's word |

**Cost.** The loss of a database's very first commit needs the flag. Eight tests lost exactly that, and now commit once before. Nothing was added to a commit.

**An empty database.** Gateways still make their tables in one that awaits a dump, so `pg_restore` reports that those exist, and the whole tail is parked until a replay has found it. A replay there now writes nothing. To wait for the dump was weighed and not built: a joint commit's lane must be closed there or the other database waits too, and a url that names an empty database by mistake would have no loss named.

**Out of reach.** Sluice's tables may be put back to an older state by themselves. The database is then, byte for byte, one that was restored whole and to which another program has made the same adds.

## Beyond the tail

The tail has 32 MiB, or about 33 s of Tidewater's load. So [the workflows that a restored backup lacks](bugs/lost-commits-beyond-the-tail.md) were mostly counted, and not named.

| option | cost | verdict |
| --- | --- | --- |
| the tail keeps the names of what it drops (00dd6263) | 49 bytes a commit for good, in memory: 12.7 GB a day at 3,000 a second | built earlier, and taken back |
| a list of ids by time in the homes, like the history's | the id again, so about as much as all tombstones | quick to search, but it doubles the disk for a rare event |
| search the history by time and tool | nothing | it lasts only `outcome_memory`, and a database shows numbers, not times |
| **a mark in each tombstone** | see below | Chosen. The search reads every row, but on another goroutine, and only after a disaster |

The mark is three numbers, and allocates nothing. A home's store kept 200,000 decisions and encoded their checkpoint, three times each way, on a busy machine:

| | bytes for each id, before compression | ns for each id |
| --- | --- | --- |
| without marks | 122 | 2,951, 2,334, 2,568 |
| with marks | 139 | 2,621, 2,319, 2,458 |

So it costs 17 bytes, and no time that this could show. It was not measured under a whole day's load.

A derived id has no tombstone, so it pays for a row of its own, as its parent does. So does each statement outside a lane, which already costs a transaction and a command. Marking only the parent would not do: a stage may commit days after a parent that the backup has.

The search reads only the checkpoint, and the newest marks may still be in memory or in a home's feed. To copy them would stop the applying thread. Instead each group reads the orderer's clock in its own checkpoint, and answers only if that is past the loss. That takes up to a checkpoint's 4 s.

The names are listed, and not parked one by one. A day at that load has 260 million, and Sluice has no writes to offer for any.

**What failed.** A mark that no tombstone had taken was first stored at the very end of the entry. Its id was borrowed from the attempt, which is wiped just before that, so the rows had keys of zeros. Only the test's case without tombstones showed it.

**It may name too many.** A commit that has only read its coordinator's database has a number there, and is listed. So is one that an earlier loss had taken, and that was given up.

## The attempt to break it

A model that had written none of this found two faults: [reservations in a blank database](bugs/blank-database-and-reservations.md), and [a second restore after an operator's word](bugs/vouched-commits-are-lost-unnamed.md).
A message also said that the first missing commit "is now the oldest" once a replay had passed it. A statement reaches the log a little out of order, so the next entry may be there. The message now says to look again.

These held: the shop's own script takes one unit for one sold, and the guard refuses to drop the pins under an open promise. A loss that spans the switch to level 6 is counted whole, and named from the switch on.

Writes from beyond the tail that were made by hand could be [lost again, unnamed](bugs/writes-by-hand-are-lost-unnamed.md).

**Left.** A dump that has `held` and lacks the pins keeps those units held, so the manual says to reset the column.
