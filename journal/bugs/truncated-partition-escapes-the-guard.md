# truncated-partition-escapes-the-guard: a row that a promise has read is truncated during its call

**Fixed.** Found by a model that tested the databases from outside.

A workflow read a permit, put an order and booked. During the call another program found no order, and truncated the permit's partition. The order committed with no permit. A `TRUNCATE` of the parent is refused.

**Promise.** Other programs get a serialization failure if they change a record that an open promise has read ([services](../../docs/services.md#a-database-and-a-call-that-may-refuse)).

**Cause.** `KeptTable.Statements` in pgdriver's `guard.go` makes its triggers on the parent, and PostgreSQL copies only row triggers to partitions. 0.3.0 has no guard.

**Fix.** Each partition gets the `TRUNCATE` trigger, for records and for SQL reads, and `tools check` notices one that lacks it.

**Test.** `TestWhatAPromiseHasReadIsKept`, and `record/truncated_partition_escapes_the_guard.py`.

**Cost.** A new partition could be truncated until that SQL was run again. [That is closed too](late-writes-lose-their-footing.md).

**The attempt to break it,** by a model that had not written it. TRUNCATE of a middle partition and of a sub-partition in another schema, DROP and DETACH were all refused during a call. So, needlessly, was the TRUNCATE of a table that had been detached earlier.
