# batch-delete-never-gets-its-lock: a `DELETE` of a batch with `LIMIT` never commits in a large table

**Open.** Found by a model that tested the databases from outside.

Alone on an idle database, a workflow ran `DELETE FROM quotes WHERE id IN (SELECT id FROM quotes WHERE expired LIMIT 100)`. It kept waiting for a lock that nobody had.
The table must be over a quarter of `shared_buffers`, so such a tool passes its tests and fails in production.
In a table of any size, the same wait met a subquery that ends in `FOR UPDATE FETCH FIRST 1 ROW ONLY`.

**Promise.** A workflow commits if its database accepts it, and it waits only for locks that other programs have.

**Cause.** `lockTargetsSQL` in pgdriver's `targets.go` evaluates the condition twice, and takes any difference for [a replaced row](statement-misses-a-replaced-row.md). With `synchronize_seqscans`, which is the default, the second scan starts where the first has stopped, and finds other rows each time.
`lockingSelect` in `sqltext` moves a `LIMIT` from after the locking clause, but no `FETCH`, so it sees more rows than it locks. 0.3.0 commits the batch.

**Proposed rule.** Evaluate the condition once, in a materialized `WITH`, and lock those row versions. Turning `synchronize_seqscans` off in Sluice's sessions would also keep the statement to the rows that were locked.

**Test.** `record/batch_delete_never_gets_its_lock.py` is expected to fail.
