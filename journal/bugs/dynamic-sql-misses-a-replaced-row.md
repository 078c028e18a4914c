# dynamic-sql-misses-a-replaced-row: an UPDATE that a function runs with EXECUTE changes nothing

**Open.** It is what remains of [function-misses-a-replaced-row](function-misses-a-replaced-row.md), and was found by the model that fixed that.

Another program deletes a row and inserts it again, while code whose text does not show its tables updates that row. The workflow commits, and the row is unchanged.
By reading, the same goes for code in another language, a deferred trigger, a table that only a `SECURITY DEFINER` function may write, and the triggers of a cascade from a record whose own table has none.

**Cause.** The proofs need the tables before the write, and the right to read or lock them.

**What could be tried.** `pg_locks` shows the written tables afterwards. But it does not tell an insert from an update, so on a busy server each dynamic audit trigger would lock its table. That was not built.

**Test.** `TestDynamicSQLMissesNoRowThatIsDeletedAndInsertedAgain` is expected to fail.
