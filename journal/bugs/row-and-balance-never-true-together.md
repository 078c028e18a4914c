# row-and-balance-never-true-together: if another program moves money from a row to a ledger's account and back, a workflow can commit having seen it in both

**Fixed** for records, and not for [queries](query-and-balance-never-true-together.md). Found by a model that read the documents.

A run read 100 in a row. Another program moved it to an account, the run read 100 there, and the program moved it back. The run committed on 200 in all.

**Cause.** The row was validated by its value at the commit, and the balance at its last load.

**Fix.** The gateway reads the versions of the rows that a run has got, before and after it asks a ledger. A row that had another value, or changed its version, counts as learnt later, so the commit asks the ledger again.
If that fails too, the seal is sent back. After two such seals the rows are locked while the ledger answers, or a busy column that the record lacks would starve the run. See `gateway/run/steadyrows.go`.

**Test.** `TestNoRunCommitsOnMoneyThatItSawBothInARowAndInAnAccount`, `TestARunIsRepairedToTheRowThatWasTrueWithItsBalance` and `TestABusyColumnDoesNotStarveARunThatReadsARowAndABalance`.

**Cost.** Two more queries for each load of a balance that a run reads beside a row. A run whose row is stale asks the ledger once more. Nothing was timed.

**A wrong guess.** The design in this entry had loads return `xmin`, and the row join the rule of `together.go`. But a repair takes its rows from the log, which has no versions. And only the time of the ledger's answer matters.
