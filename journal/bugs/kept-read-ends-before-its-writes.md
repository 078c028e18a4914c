# kept-read-ends-before-its-writes: a closed account gets its order, if the accounts' database coordinates

**Fixed.** Found by a model that tried to break the fix of [promise-ignores-a-database-it-only-reads](promise-ignores-a-database-it-only-reads.md).

**How it showed.** A workflow read an account in one database, put an order in another that was 50 ms away, and booked. Another program tried again and again to close the account, and then deleted its orders. The order came after both.

**Cause.** The gateway ranked a database that only keeps reads like a written one, so it could coordinate. A coordinator commits first, and that commit ends the guard's entries.

**Fix.** The written database coordinates (`firstToCommit` in `gateway/run/promise.go`). The other is then a participant, whose entries stand until after the coordinator's rows have committed.
If it cannot prepare and another is written, the workflow is refused before its call, and the error names the setting (`checkOrderOfCommits`).

| option | verdict |
| --- | --- |
| end the coordinator's entries in a later transaction | Not built. A relay that dies in between, or a failover, leaves entries that refuse writers, and no pass follows |
| a third pass that only ends the entries | Not built, for lack of time. It would need no refusal, and would also mend [written-databases-guard-opens-early](written-databases-guard-opens-early.md) |
| **the written database coordinates** | Chosen |

**Test.** `TestAPromiseCommitsItsWritesBeforeItLetsGoOfItsReads`, and `record/kept_read_ends_before_its_writes.py`, which now follows the refusal's advice and runs the workflow again.
The refusal failed `TestSeedsWithPromises`, some of whose seeds have just that set-up, and retry a refused workflow for ever. The simulator's operator now sets the setting after that refusal (`allowPreparing`), and every workflow must still finish.

**Cost.** A database that a booking only reads needs `max_prepared_transactions`, whose default is 0, if the booking writes to another. Before, either of the two could have the setting.
