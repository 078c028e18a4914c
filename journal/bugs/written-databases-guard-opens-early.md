# written-databases-guard-opens-early: a closed account gets its order, if the workflow writes to two databases

**Fixed.** Found by the model that mended [kept-read-ends-before-its-writes](kept-read-ends-before-its-writes.md), of which this is the rest.

**How it shows.** As that bug did, but the workflow also puts a row in the accounts' database. Another program closes the account and deletes its orders, and the booked order comes after both.
The same could happen if a third database was only read, since participants commit in no order.

**Cause.** Each database ends a promise's entries in the transaction that makes its own writes. So the first to commit lets other programs in before the last has its rows.

**Fix.** If a promise has only read something in one database, all its writes elsewhere must be in one other, which then coordinates. Any other promise is refused before its call (`firstToCommit` in `gateway/run/promise.go`). [The options](../reads-outlast-writes.md).

**Test.** `TestAPromiseCommitsItsWritesBeforeItLetsGoOfItsReads`, and `record/written_databases_guard_opens_early.py`, which follows the refusal's advice.
