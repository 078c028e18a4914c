# row-and-balance-never-true-together: if another program moves money from a row to a ledger's account and back, a workflow can commit having seen it in both

**Open.** Found by a model that read the documents.

A run reads 100 in a row. Another program moves it to an account, the run reads 100 there, and the program moves it back. The run commits on 200 in all.

**Cause.** The row is validated by its value at the commit, and the balance at its last load.

No fix was built. [An earlier entry](changed-back-by-another-program.md) weighs three cures for a row that changes back, and shows that no runtime can keep the other program's order in general.

One cure is left to try. A row that a run has read exactly must keep its value anyway, so a new `xmin` beside the same value is rare. Loads could return it as the row's version, and the row could then join the rule of `together.go` without starving a busy account. SQL reads and searches have no such version.

**Test.** `TestNoRunCommitsOnMoneyThatItSawBothInARowAndInAnAccount` is expected to fail.
