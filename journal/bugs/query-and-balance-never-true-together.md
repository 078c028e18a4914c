# query-and-balance-never-true-together: a workflow can commit having seen money both in a query's result and in a ledger's account

**Open.** It is what remains of [row-and-balance-never-true-together](row-and-balance-never-true-together.md), and was found by the model that fixed that.

The story is the same, but the run reads the row by SQL or by a search. By reading, it also goes for a missing row that is inserted and deleted while the ledger answers, and for a store over HTTP.

**Cause.** None of those has a version. To repeat the query around the ledger's answer would only shorten the time in which the money can move.
A serial order still exists, as [an earlier entry](changed-back-by-another-program.md) shows, though it is not the other program's own.

**Test.** `TestNoRunCommitsOnMoneyThatItSawBothInAQueryAndInAnAccount` is expected to fail.
