# promise-ignores-a-database-it-only-reads: a closed account gets an order in another database

**Open.** Found by a model that mended [promise-ignores-its-sql-reads](promise-ignores-its-sql-reads.md), of which this is the rest.

**How it showed.** A workflow read an account in one database, put an order in another, and booked. During the call another program closed the account and deleted its orders. The order was then inserted.

**Cause.** A database in which a promise reserves nothing takes no part in the second pass, so nothing could end its entries in a guard.

**What is left to try.** No fix has been tried. That database would need a guard, a role that may write, and prepared transactions, none of which a read needs today.

**Test.** The script `admitted/promise-ignores-a-database-it-only-reads.py`, which CI expects to fail.

The simulator shows it too, in `TestAPromiseThatOnlyReadsIsSerialBesideAnotherProgram`, and in one of 750 seeds with promises. Such a failure names this entry.
