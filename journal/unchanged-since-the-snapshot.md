# A write after a snapshot is judged by values

Validation by values still stands. The rules by cells below have been replaced by [what the server reports](observed-tables.md).

[The first rule](all-that-a-run-is-told.md#writes-after-a-snapshot) tied SQL to records by the names in a statement's text. It [let six lost updates through](bugs/snapshot-guard-has-gaps.md),
and refused [a fresh read](bugs/snapshot-guard-refuses-a-fresh-read.md) and [another row](bugs/snapshot-guard-refuses-another-row.md) with no rival at all.

| option | verdict |
| --- | --- |
| mend each guess at the text | a view or a function defeats any of them |
| validate all of a snapshot whenever its caller writes | a report of a busy table could never store its summary |
| fail a write only if it changes the read's result | two workflows that both turn 100 into 101 would pass |
| take the snapshot again in a repair | every SDK records a snapshot, and its model would be asked again |
| **validate the reads on which a write may rest, and fail that write if one has changed** | chosen |

A snapshot adds a token for each read of a database to what it has covered. That has the call and a signature of its result, and is encrypted, since an argument may be a secret.
The SDKs and the log carry it as they carry any covered name, so neither changed. PostgreSQL says which tables a statement uses, through its views, and a function of the user's may use any.
The caller's gateway makes the read again, and then has the lane validate it with the caller's own reads. So another program's write is seen too.

## The second attempt to break it

A model that tested the databases from outside got five more lost updates past that rule: through [a cascade](bugs/snapshot-guard-misses-a-cascade.md), [another table's row](bugs/another-tables-row-clears-a-snapshot.md),
[another family of names](bugs/snapshot-of-a-collection-misses-a-statement.md), [a deleted row](bugs/snapshot-put-revives-a-deleted-row.md) and [a function in an insert](bugs/insert-hides-a-functions-overwrite.md).
Validation was sound each time. What failed was a reason for skipping it that was only likely. `independent.go` now lists those reasons, and each rests on what PostgreSQL or the snapshot's own result says.

A Bloom filter of a fixed size was considered for the keys that a read has shown. Its false hits would have failed a sound insert at random, so the token lists 32-bit checksums instead.

## One rule, by cells

That list still went by the names of resources, and five more patches followed. Three holes stayed: [a read of another column](bugs/snapshots-list-loses-an-update.md), an insert whose function overwrites a row that it does not name,
and a lookup that shows no key. Each was a guess about which rows or columns two calls share. Now the driver describes each tool's **cells**: tables, columns, and the columns that its condition fixes.
It reads the bodies of functions, views, rules and triggers. In each shared table, a write must be about other rows by its condition, or follow the run's own read of the shared columns. No name of a resource shows any longer that two calls are independent.

| option | verdict |
| --- | --- |
| look for overwritten rows whose `xmin` is newer than the snapshot | weighed only: it scans each table in the lane, and knows no columns |
| take the columns from `EXPLAIN VERBOSE` | weighed only: a plan needs arguments, and shows nothing inside a function |
| treat every function as writing every table | an order that takes its number from a function could not follow a list of orders |
| **overestimate from the texts, and take the shown columns from the result's description** | chosen |

These sound writes now fail if the read has changed, until the run reads their row: a function or an upsert on another key than the snapshot's, and a put of a new key after a read that shows no keys, or after a sum with parameters.
A statement whose trigger or cascade overwrites a second table of a list must repeat that list. A `get` of Bob no longer bars a plain `UPDATE` of Ann.

One story of the test below has changed from a commit to a failure: an insert under a new key, whose function sets a balance. No name proves which row that function sets. An insert whose function only takes a number has its place.

## Every write is followed

The rule by cells still had exemptions that nothing proved: [an insert's triggers](bugs/insert-trigger-overwrites-a-snapshots-read.md), and [a put's](bugs/put-trigger-overwrites-a-snapshots-read.md).
Now every write is followed to all that it fires, and only a single insert or add is left out. That alone would have failed many sound writes, so four more things are proved:

- **Which row.** A tool's parameters are followed into a function's arguments, a trigger's `NEW` and `OLD`, and a foreign key. A name that the code may assign to is forgotten. An upsert and a join [fix their keys](bugs/upsert-fails-for-another-rows-change.md) too.
- **Which columns.** A trigger that sets only columns which the snapshot has not used loses nothing, as when it notes a customer's last order.
- **Its own row.** A trigger's update of the row that fired it is part of the first write, so an insert stays an insert.
- **An add.** `SET n = n + NEW.n` is one.

Would it be smaller and safer to ask PostgreSQL what a write has really changed? Only for [a cascade](bugs/delete-fails-for-an-unrelated-get.md), where a row is either gone or not. The general forms were weighed, and not built.

| ask | why not |
| --- | --- |
| whether the write changes the read's result | two workflows that both turn 100 into 101 pass |
| which row versions a rehearsal replaces | a version does not tell an add from an overwrite, so each counter's trigger would fail its insert, and the texts are still needed. An upsert that inserts in the rehearsal may overwrite in the lane |
| the same in the lane | it has the first fault too, and a list's rows can be found only by a scan of its table, while all commits wait |

`IsTotal` took any query with an aggregate for a total, so a put could revive a row that `SELECT owner, sum(cents) ... GROUP BY owner` had shown. It now lists the forms that show no row's value.

Two kinds of write to a new key still fail once the read has changed, because two histories look the same at the commit. A `get` of that key, or a plain `INSERT`, commits in both.

| write | sound history | lost update |
| --- | --- | --- |
| a put, after a read that shows values and no keys | the key has never existed | the read showed that row, and a rival has paid it out and deleted it |
| an upsert or an update of a key that a list lacks, as in the story `note_and_store` | the row is still missing | a rival has just inserted it. The lane can check a record's absence, but has no such step for a statement |

A model that had not written this then lost an update through a `BEFORE INSERT` trigger that updates the row with the same key, which had passed for the insert's own.
It lost another through `WHERE day = p_at::date`, where two arguments mean one row, so a cast now ends the trail of a name.
It also found three sound writes that failed: a put after a count by state, a trigger that adds to one column and sets another, and a reversible insert with an `EXECUTE` trigger. All five are mended.
A reversible insert whose trigger sets a column that the snapshot has used still needs the run's own read, even with no rival, since its write has hidden any change.

## What is still inferred

- A reversible insert's `EXECUTE` trigger is judged by the read's result afterwards, so it could put back the very value that the snapshot saw.
- An insert and an add are known by their text. A trigger in C is taken to write no table.
- A count, or a total with no parameters, is no row's value. So a put of a missing key may follow it, though that row may have been in the total. An `INSERT` could store the same.
- A row that outlasts a delete's rehearsal is taken to outlast the delete. A rival may move it under that parent in between, as it may with no snapshot.
- A run's own read is of the written row if their resources say so.

## Cost

- A token of about 100 bytes, plus its arguments, for each such read. A read with over 1,024 bytes of arguments is not kept, and counts as changed.
- A validated SQL read runs up to three more times. A write to another table, or one that follows the run's own read, pays only for a question to the catalog, which is cached for a second. Nothing was timed.

## A test that changed

`TestNoToolOverwritesARowThatOnlyASnapshotHasRead` had no rival, and expected failures all the same. Each story now runs with a rival and without one, and each old failure is expected with the rival.
One story that committed now does so only without it: a snapshot's `get`, and then SQL for the caller's read and its write. That read might have been of another column.
