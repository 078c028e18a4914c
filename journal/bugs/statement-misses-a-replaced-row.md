# statement-misses-a-replaced-row: a committed UPDATE changes nothing

**Fixed.** Found by a model that tested the databases from outside.

Another program kept replacing a row by an equal one. About a sixth of 200 committed takes were lost.

**Cause.** Under `READ COMMITTED` a statement skips a deleted version, and its snapshot lacks the new one.

**Fix.** A query locks the rows of each `UPDATE` and `DELETE` first, and shows which versions it has skipped. It is repeated until it skips none, or the same ones, as under row security.
It is made from the statement's text, so **it does not reach inside a function or a trigger,** nor a `MERGE`, a view, or a condition that is volatile or uses its `WITH` clause.

Three other ways were weighed and not built. To repeat a statement that has waited misses a replacement that commits during its scan. `REPEATABLE READ` would fix one snapshot for a whole batch,
so any outside write to a busy row would fail it. A lock on the table would stop all its other writers.

**Test.** `TestAStatementMissesNoRowThatIsDeletedAndInsertedAgain`, in the lane and outside it.

**Cost.** One more query for each such statement, which scans for its rows twice. In batches of 50 workflows with one `UPDATE` by key, on four shared cores, four alternating runs took 108 to 155 µs a workflow without it, and 215 to 244 µs with it.

**The attempt to break it,** by a model that had not written it. The row is still missed with a backslash, a dollar quote, narrow grants or a locking SELECT, and the new lock mistypes a parameter of a sound statement with WITH. A SKIP LOCKED queue, and a wide update beside 16 writers, committed.

**Another attempt,** by another such model. No UPDATE missed a replaced row under load. But the lock keeps a DELETE with a LIMIT subquery on a large table from committing: batch-delete-never-gets-its-lock.
