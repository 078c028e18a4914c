# bookings-miss-each-others-trigger: two bookings pass a limit that allows one

**Fixed.** Found by a model that checked the cluster against its clients' record.

**How it showed.** A trigger kept each customer's total. Two workflows read a total of 0, inserted an order of 80 under a limit of 100, and booked. Both committed.

**Cause.** A promise locked only the records that its steps named, and the trigger's write was not among them.

**Fix.** A seal names the tables that its writes reach. A trigger that is not known to be confined reaches the whole database, and so waits for every promise that has read there. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAWriterWaitsForAPromiseThatHasReadItsRow` and `TestTheReachOfAStep`.

**Cost.** Bookings that both read a record and fire such a trigger go one at a time in their database. It takes force at level 5.

**The attempt to break it,** by a model that had not written it. Raced two bookings over a log's trigger, one that writes through a view, a deferred one and one on a partition. Only the last let both commit, behind a SQL read: partitions-trigger-escapes-a-promise.
