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

**Out of reach.** Sluice's tables may be put back to an older state by themselves. The database is then, byte for byte, one that was restored whole and to which another program has made the same adds.
