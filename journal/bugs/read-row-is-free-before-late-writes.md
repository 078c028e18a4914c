# read-row-is-free-before-late-writes: a row that a promise had read, and written or locked, was free at its early commit

**Fixed.** Found by a model that tried to break [prepared promises](../prepared-promises.md).

A workflow got a customer, ran `INSERT ... SELECT ... FOR UPDATE` on that row, and took stock late. Another program then locked the customer, and missed the take.

**Cause.** Read locks outlast the early writes in a prepared transaction of their own. That cannot share a row which the writes have changed or locked for an update, so it skipped the row.
The same went for a record that was read and put, a take from an undeclared row, and a table that was read with SQL and written. With two databases, the commits were ordered by a guess from the steps.

**Fix.** The preparation notes when only its writes can lock something that was read. That transaction's name then says that it commits after the other databases, and [the late writes go first](../late-writes-first.md).
If two databases both say so, one must still come first, as in [an ordinary commit](../../docs/conditions.md#a-service-that-can-say-no-decides-the-commit).

**Tests.** `TestNoWriteOutlastsTheLockOnWhatWasRead`, `TestARowThatWasReadAndLockedOutlastsTheLateWrites`, `TestTheDatabaseThatAloneLocksWhatWasReadCommitsLast`.
