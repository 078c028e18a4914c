# view-read-escapes-a-promise: a write passes a promise that has read its table through a view

**Fixed.** Found by a model that read the documents.

**How it showed.** Two workflows counted a customer's orders through a view, found none, and both booked.

**Cause.** A promise kept only the collections whose tables the statement's text named.

**Fix.** The driver has PostgreSQL parse the statement, and reads from `pg_locks` which tables that took. A call of one of the user's functions counts as all tables. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAWriterWaitsForAPromiseThatHasReadItsRow` and `TestTheReachOfAStep`.

**Cost.** One catalog query a second for each statement and gateway. It takes force at level 5.

**The attempt to break it,** by a model that had not written it. Raced two bookings that count through nested views, a function, a view of a function and a partition. One booking was made each time.
