# batch-delete-never-gets-its-lock: a `DELETE` of a batch with `LIMIT` never commits in a large table

**Fixed.** Found by a model that tested the databases from outside.

Alone on an idle database, a workflow ran `DELETE FROM quotes WHERE id IN (SELECT id FROM quotes WHERE expired LIMIT 100)`. It kept waiting for a lock that nobody had.
The table must be over a quarter of `shared_buffers`, so such a tool passes its tests and fails in production.
In a table of any size, the same wait met a subquery that ends in `FOR UPDATE FETCH FIRST 1 ROW ONLY`.

**Promise.** A workflow commits if its database accepts it, and it waits only for locks that other programs have.

**Cause.** `lockTargetsSQL` in pgdriver's `targets.go` evaluates the condition twice, and takes any difference for [a replaced row](statement-misses-a-replaced-row.md). With `synchronize_seqscans`, which is the default, the second scan starts where the first has stopped, and finds other rows each time.
`lockingSelect` in `sqltext` moves a `LIMIT` from after the locking clause, but no `FETCH`, so it sees more rows than it locks. 0.3.0 commits the batch.

Statements outside the lane take the same locks. So a committed workflow's irreversible statement, or an undo, was tried again without end too.

**Fix.** A difference between the two scans is now only a suspicion. The next try evaluates the condition once, and locks those row versions, so it skips only a row that has really changed, or that a policy keeps from it.
Sluice's sessions turn `synchronize_seqscans` off, so that the statement finds the rows that were locked. `lockingSelect` moves `LIMIT`, `OFFSET` and `FETCH`, which are all that may follow a locking clause.

The setting alone would leave the wait for a view with `ORDER BY random()`. The single evaluation alone would lock one batch and delete another. It is not the first try, since a look-up by version cannot prune partitions.
By reading, one wait remains. A locking `SELECT`, or a role with grants only on columns, compares counts and not versions. Those could always differ if a filter stands above an unordered `LIMIT` that gets two plans.

**Test.** `TestAStatementThatMayChooseItsRowsGetsItsLocks`, in the lane and outside it, and `record/batch_delete_never_gets_its_lock.py`.

**Cost.** Sluice's scans of a large table no longer share their reads from disk with other scans. That was not measured.

**The attempt to break it,** by a model that had not written it. Five batch deletes in a table of 60,000 rows (ORDER BY random(), a ctid array, FOR UPDATE OFFSET FETCH, SKIP LOCKED, NOWAIT LIMIT OFFSET), with no rival. Each committed and took exactly 100 rows.
