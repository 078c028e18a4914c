# promise-ignores-its-read-rows: an account that was closed during the call gets an order

**Fixed.** Found by a model that read the documents.

**How it showed.** A workflow read that an account was open, and booked. Meanwhile a `SERIALIZABLE` program closed the account, because it had no orders. Both committed.

**Cause.** A row that was only read was judged in the first pass, and nothing kept it afterwards.

**Fix.** The promise enters the row in its database's guard, whose triggers refuse a change with 40001. See [what a promise rests on](../kept-promises.md).

**Test.** `TestWhatAPromiseHasReadIsKept`.

**Cost.** Every write to a collection's table looks into the guard. It left [promise-ignores-its-sql-reads](promise-ignores-its-sql-reads.md).

**The attempt to break it,** by a model that had not written it. Changed a read row under nine types of key, and each was kept. But the guard's SQL brought guard-lends-a-superusers-rights, guard-refuses-every-write-without-execute, guard-breaks-the-owners-dump and guard-stops-a-gateway-that-is-put-back.

**Another attempt,** by another such model. Updates of read rows were refused for 14 types of key, at two isolation levels. TRUNCATE of a partition passed, and the guard starved a booked check beside an updated_at trigger.
