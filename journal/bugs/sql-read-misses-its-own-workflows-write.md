# sql-read-misses-its-own-workflows-write: a SQL read misses its workflow's cascading delete

**Fixed.** Found by a model that checked a record of clients' requests against the promises.

A workflow deleted an order, summed its lines, and mailed 100 where 30 was right.

**Cause.** Only resources tied a read to earlier writes, and the lane checked every read before all writes.

**Fix.** A read that follows any write in its database is also checked in its place, as a search is, and for a decline too. The commit is refused if the results differ. To fail each such read at its call would have stopped the many that no write affects.

**Test.** `TestASQLReadIsCheckedInItsPlaceAmongTheWrites`.

**Cost.** The lane makes such a read three times, where it made it twice.

**The attempt to break it,** by a model that had not written it. A decline on a sum that missed its own debit was refused, as it should be. So are sound reads whose order or LIMIT follows a row's place in the heap.
