# PostgreSQL reports the tables

Sluice read the texts of a database's functions, triggers and views, to tell which rows and columns a statement uses. Two rules rested on that:
[a write after a snapshot](unchanged-since-the-snapshot.md), and [the proofs](bugs/function-misses-a-replaced-row.md) that a write has missed no replaced row.

Of the 465 bugs before 0.4.0, 38 were here. Ten of the 29 about snapshots were needless failures, and each fix for one took more analysis, which then lost an update.
0.4.0 still had [four lost updates](bugs/snapshot-and-write-share-an-unseen-table.md) and [a missed row](bugs/dynamic-sql-misses-a-replaced-row.md). A real SQL parser would have caught neither of the first two.

## What the server can say

| source | shows | misses |
| --- | --- | --- |
| `pg_locks` | each table that was read or may be written, and `TRUNCATE` | an insert from an update; which statement of a batch took the lock; a block whose error was caught |
| `pg_stat_get_xact_*`, before and after | scans, and inserted, updated and deleted rows | `TRUNCATE`, foreign tables, parallel workers, and everything without `track_counts` |

`pgdriver/observed.go` takes both. Locks alone were the plan for a read. But a function may read a balance, catch an error in the same block, and return that balance with no lock left.

## A write after a snapshot

A snapshot's token lists the tables of its read. Each write of its caller is told to spare them, and the lane sends the seal back if one does not. The gateway then validates the read, as before.

| where the write's tables come from | verdict |
| --- | --- |
| its text, down to rows and columns | 0.4.0's rule |
| nowhere: validate every read whenever the caller writes | weighed only: a report of a busy table could never store its summary |
| a rehearsal before the seal | weighed only: an upsert that inserts in the rehearsal may overwrite in the lane |
| **the lane, while it makes the write** | chosen. A write that spares the tables costs no further seal |

A reversible statement is made before its gateway knows of any snapshot. So its result lists what it has overwritten, if its text may not show that.
Taking such code to overwrite everything was built first. It failed each insert with an `EXECUTE` audit trigger after any snapshot, with no rival.

The counters cannot tell an add from an overwrite, which is why this rule was once rejected. The statement's own count settles the common case: an `UPDATE` that only adds may update that many rows of its own table.

**What users lose.** The table test had 105 stories with a rival. Of those that committed, 35 now fail: another row, another column, a new key, a trigger's add, and an own SQL read of the one row.
Each commits once it repeats the snapshot's read, and the test checks that. Two that failed now commit, since they overwrite nothing.
A tool with `isolation = "snapshot"` cannot be repeated, so its rows must be changed as records.

## A replaced row

PostgreSQL's isolation levels cannot replace the proofs. The other program ran at `READ COMMITTED`:

| Sluice runs at | a replaced row | "lock the show, count, sell the last seat" | failures on a busy row |
| --- | --- | --- | --- |
| `READ COMMITTED` | missed | 1 sold | 0 of 100 |
| `REPEATABLE READ` or `SERIALIZABLE` | caught | **2 sold** | 100 of 100 |

Dropping the promise for users' functions would have deleted the walk through their texts, and was rejected. So the proofs stay. Where the text shows all tables, nothing changes.
Otherwise the write is observed. If another transaction has ended meanwhile, each table that was both written and scanned needs a proof, and the write is made again with it.

A lane's locks add up over its batch, and a foreign key's check is a scan. So an order's line with an audit trigger would have locked the orders. Two kinds of scan are therefore allowed for:
the statement's own, and one for each inserted row and foreign key that cannot be null. An allowance that a scan might not use would hide another scan, so branches and cascades get none.

The first version lost a miss whose error was caught, as after `RETURNING ... INTO STRICT`: the block's rollback had taken the write's lock with it.
`EXECUTE` may call any function. So if any of the user's catches errors, every other scan needs a proof, even that of a foreign key which may be null.

A table that the role may neither read nor lock has only the first proof. Such a write used to pass unproved. It now waits for a quiet moment, and names the grant.

## A collection's table

A reversible statement has a transaction to itself, so its locks show whether it has used a collection's table. It is then refused before it commits.
Locks alone were built first. They missed a read in a block whose error was caught, and took a locking read for a foreign key's check. Now a table may be scanned once for each row that is written at the other end of a foreign key.
Beside unread code, only [the lookups that must have happened](#the-attempt-to-break-it) are allowed for.
An irreversible statement is owed by then. It goes by its text, in which `EXECUTE` may write any table.

## What still goes by the text

`sources.go`, `fired.go` and `tables.go` stay, for what must be known before a statement runs, and for the keys that spare a large table its lock.
Three guesses have left them: that an `EXECUTE` trigger only keeps a history, that C writes nothing, and that a function's name is followed by a bracket. Defaults and checks are now followed too.

- A function that is declared `IMMUTABLE`, or one in C that is not `VOLATILE`, is taken to write nothing.
- An irreversible statement is judged by what its text showed before the commit.
- An undo is owed, so what its unread code does to a collection's table counts as another program's write.
- `dblink` is another session, and so another program.

[The conditions](../docs/conditions.md#code-in-postgresql) state these.

## A trigger that was just added

For a second, and then for the rest of an attempt, a gateway judges a statement by tables that the new trigger is not among. That [lost an update](bugs/new-trigger-overwrites-a-snapshot.md).

| how to close it | verdict |
| --- | --- |
| ask again at the commit | it misses a trigger that has been dropped again |
| every reversible call is observed | 0.6 to 5 ms a call. The counters take a trigger's add for an overwrite, so sound workflows would fail |
| the gateway's verdict carries its schema's stamp, and a statement is observed if that differs | the first plan. Each payload grows, and a migration of any table makes sound workflows fail |
| **the session reads the text itself** | chosen. It commits only under its own stamp, so one description for each stamp is exact, and costs no query after the first |

A reversible call's result now always lists its tables: by that text, or by the counters where the text does not show them. A deciding call is told the tables to spare, and is refused before it commits if it may overwrite one or has used a collection's table.
A promise's first pass is observed as an ordinary step is. The last session of a request whose statement ages each one has no stamp to rest on, and is always observed.

Nothing helps an irreversible statement. The trigger may be added after the commit, when the statement is owed: to run it overwrites the table, and to refuse it leaves the workflow half done.

## Cost

`BenchmarkObserved` decides batches of 50 adds. These are microseconds for each workflow, from three alternating runs on four cores of a crowded machine, with PostgreSQL 15.
On a busy server, another session commits as fast as it can.

| the table's trigger | the server | 0.4.0 | now |
| --- | --- | --- | --- |
| none, so it folds | idle | 113 to 128 | 113 to 139 |
| | busy | 126 to 135 | 117 to 164 |
| updates a row by its key | idle | 269 to 283 | 289 to 337 |
| | busy | 649 to 1,075 | 713 to 1,022 |
| inserts by `EXECUTE` | idle | 405 to 477 | 502 to 520 |
| | busy | 461 to 473 | 1,029 to 1,435 |
| | busy, with 1,000 more tables | 711 to 861 | 2,247 to 2,602 |
| updates by `EXECUTE` | idle | 476 to 543 | 522 to 609 |
| | busy | 439 to 535 | 1,703 to 2,160 |
| | busy, with 1,000 more tables | 824 to 931 | 4,110 to 5,174 |

The first four rows run no new query. A script can hold only the first proof, so on a busy server an `EXECUTE` trigger's writes go stepwise, where the counters are read.
The server has no list of the counters in use, so each reading visits every table and index. An `UPDATE` by `EXECUTE` is made twice on a busy server, since no cursor was open the first time.
Remembering its tables would spare that, and was not built.

One observation reads the counters twice and the locks once. These are medians of 500, beside 35 µs for an empty query:

| query | tables, each with an index | PostgreSQL 15 | 18 |
| --- | --- | --- | --- |
| the counters | 10 | 193 µs | 167 µs |
| | 1,000 | 1,809 µs | 2,296 µs |
| the locks | 10 or 1,000 | 217 to 241 µs | 241 to 245 µs |

So it costs about 0.6 ms in a small database, and 4 to 5 ms in a large one. A snapshot's SQL read pays that, and so does each write after it that is not on a plain table.
So does a reversible statement, if its database has collections or its code is unread. A first estimate of 16 µs was for one table's counter.

## The attempt to break it

A reader who had not written this found [four wrong answers and two needless failures](bugs/what-the-server-did-not-report.md). Each was repeated on a real server, and is fixed.

These held: a write after a snapshot in a commit of two databases, in either order and through a deferred trigger, and a `put` beside a deciding call.
With 8,000 tables, a reversible statement beside a collection took about 70 ms on a crowded machine, against 11 ms with none. That grew evenly.

A locking read and a foreign key's lookup look alike to the server, which left a choice:

| a table whose rows unread code has only locked | verdict |
| --- | --- |
| never needs a proof | the first rule, and a missed row |
| needs one if any function or view has a locking clause | the second rule. It missed `'... FOR ' \|\| 'SHARE'`. It remains for deferred triggers whose code can all be read |
| **needs one, unless foreign keys must have made all its scans** | chosen |

A lookup must have happened for each row of the statement's own `INSERT` and each key that cannot be null. PostgreSQL skips it if an earlier trigger has deleted the row, so overwritten rows of that table are subtracted.
A reversible statement's use of a collection is judged alike. Its counters span all its tries, so its rows are added up over them.

**What users lose.** Beside `EXECUTE`, a key that may be null, an updated key and an audit table's own key count as locking reads. On a busy server such a write is made twice, and it locks a parent of over 8 MiB. That was not timed.
If the parent is a collection's table, a reversible statement is refused. An audit insert with no foreign key locks nothing, as before.
A `RETURNING` of the key's columns could count the keys that are not null, and would spare most of this. It was not built.

A description of code used to hold for 5 s. To read the code's version around each write would cost a query, and a function that makes a table would never see the same version twice.
But a session already commits only while the schema's stamp is the one that it was opened with. So the stamp now covers what a write may fire, and each description is filed under it.
Its query went from 167 to 189 µs with no code, from 311 to 389 µs with a function and 10 tables, and from 3.7 to 4.1 ms with 300. A database whose only code is SQL functions or views now pays as one with PL/pgSQL does.
