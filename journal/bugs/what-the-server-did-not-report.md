# what-the-server-did-not-report: gaps between a statement's text and the server's report

**Fixed.** Found by a reader who tried to break [the reports](../observed-tables.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A write overwrote a value that only a snapshot had read | The read's function ran only in a parallel worker, whose locks and counters are its own | An observed read gets no workers if a function of the user's could run in one | `TestASnapshotsReadHidesNoTableInAParallelWorker` |
| A function's `SELECT ... FOR UPDATE` found no row, since another program was replacing it. The function skipped its work, and the workflow committed | Only writes had proofs. Beside an `EXECUTE`, even the skipped `UPDATE`'s table had lost the proof that 0.4.0 gave it | A locking read counts as a write, in the text and in the report | `TestAFunctionsLockingReadMissesNoRowThatIsDeletedAndInsertedAgain` |
| A function, a trigger or a rule missed a replaced row just after a migration | Its description was up to 5 s old | A description holds only for sessions with the same stamp of the schema | `TestCodeThatHasJustChangedMissesNoRowThatIsDeletedAndInsertedAgain` |
| A reversible statement's trigger read a collection's table with `EXECUTE ... FOR SHARE` | It used the allowance of a foreign key that was null | Unread code is allowed only the lookups that must have happened | `TestAForeignKeyHidesNoLockingReadOfACollection` |
| Both of those misses remained for `'... FOR ' || 'SHARE'`, and the second for a function that only `EXECUTE` names | The first fixes looked for the clause in the code's text | Beside unread code, a row lock is a locking read unless a foreign key must have taken it | the same two tests |
| On a busy server, a trigger that creates the month's log table failed with "does not exist". An irreversible statement was refused after its commit | Building the index counted as a scan. The next try locked a table that the rollback had removed | A table that the transaction has created needs no proof | `TestATriggerMayCreateTheTableThatItWrites` |
| On a busy server, a reversible insert with an audit trigger was refused for using the collection to which its row refers | The proof's own cursor was taken for the statement's read | Such a table gets no proof, since any search there is refused | `TestAProofIsNotTakenForAReversibleStatementsUseOfACollection` |

An extension's functions now count among those that may catch errors, too.
