# written-databases-guard-opens-early: a closed account gets its order, if the workflow writes to two databases

**Open.** Found by the model that mended [kept-read-ends-before-its-writes](kept-read-ends-before-its-writes.md), of which this is the rest.

**How it shows.** As that bug did, but the workflow also puts a row in the accounts' database. Another program closes the account and deletes its orders, and the booked order comes after both.
By the code, the same can happen if a third database is only read, since participants commit in no order. That has not been played.

**Cause.** Each database ends a promise's entries in the transaction that makes its own writes. So the first to commit lets other programs in before the last has its rows.

**What has been tried.** Only the choice of the coordinator, which cannot help if each of two databases is both read and written.
The entries would have to outlast the apply, and end in a third pass after every participant has committed. That changes the promise's stages in the log, and has not been built.

**Test.** `record/written_databases_guard_opens_early.py`, which depends on timing.
