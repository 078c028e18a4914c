# promise-ignores-a-database-it-only-reads: a closed account gets an order in another database

**Fixed.** Found by a model that mended [promise-ignores-its-sql-reads](promise-ignores-its-sql-reads.md), of which this is the rest.

**How it showed.** A workflow read an account in one database, put an order in another, and booked. During the call another program closed the account and deleted its orders. The order was then inserted.
The simulator showed it in one of 750 seeds with promises, such as 50000000303027.

**Cause.** A database in which a promise reserved nothing took no part in the second pass, so nothing could have ended its entries in a guard.

**Fix.** At level 5 the gateway gives the first step in such a database the reservation `KEPT` (`keepReads` in `gateway/run/promise.go`). Every rule that asks whether a step is reserved then applies:
the guard keeps all the database's reads, both passes are prepared and are in the tail, and the second ends the entries. Orphans are swept from the guard even where no collection is declared. Documents need none of this, since no other program writes them.

| option | verdict |
| --- | --- |
| commit the entries without preparing | Not built. If the coordinator then decides otherwise, no pass follows, and the entries refuse writers for ever |
| check the read again in the second pass | Too late, since the booking stands |
| give the workflow the epoch of its first pass | Not built. Later epochs have been read by then, and the closed account would still get its order |
| keep reads only where a guard happens to be installed | The default would stay wrong |
| **a second pass in every database** | Chosen |

`sluice tools check` prints the SQL for such a database under a warning. It is no mistake there, since it may be that no workflow both reads that database and makes a deciding call.

**Test.** `TestAPromiseKeepsItsReadsInADatabaseThatItOnlyReads`, `TestAReadThatNothingWouldKeepIsRefusedBeforeTheCall`, the simulator's `TestAPromiseThatOnlyReadsIsSerialBesideAnotherProgram`, and `admitted/promise-ignores-a-database-it-only-reads.py`. The simulator no longer excuses such a failure.

**Cost.** A workflow that only reads and then makes a deciding call takes two passes for one, and is refused before its call until the guard is installed. Of two databases, one must be able to prepare even if it is only read.

**The attempt to break it,** by a model that had not written it. Gets, absent rows, SQL reads, views, partitions and inheritance in a second database were tried against 21 writes and migrations, and all were refused but a replaced view and a table named `sluice_*`. Found [kept-read-ends-before-its-writes](kept-read-ends-before-its-writes.md), subscription-escapes-the-guard and kept-read-stops-a-replay; a search alone was not tried.
