# A write after a snapshot is judged by values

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

## What is still inferred

- An insert and an add are known by their text. Their triggers are taken to overwrite nothing with a value of the caller's.
- Where a function hides which tables are used, two SQL tools with unrelated resources are independent, as they declare.
- A run that has read one row of a list itself may write that row, though the list has changed. Otherwise no worker could take a job. Sluice does not know [which columns that read has shown](bugs/snapshots-list-loses-an-update.md).
  It knows the row by a resource's name, or by a record's key among the statement's parameters.

## Cost

- A token of about 100 bytes, plus its arguments, for each such read. A read with over 1,024 bytes of arguments is not kept, and counts as changed.
- A validated SQL read runs up to three more times. A write to another table, or one that follows the run's own read, pays only for a question to the catalog, which is cached for a second. Nothing was timed.
- A sound write still fails if the read has changed, and nothing proves the write independent: a `get` of Bob in the snapshot, a change to Bob, and a statement that sets Ann without reading her.

## A test that changed

`TestNoToolOverwritesARowThatOnlyASnapshotHasRead` had no rival, and expected failures all the same. Each story now runs with a rival and without one, and each old failure is expected with the rival.
One story that committed now does so only without it: a snapshot's `get`, and then SQL for the caller's read and its write. That read might have been of another column.
