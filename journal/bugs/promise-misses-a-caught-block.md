# promise-misses-a-caught-block: a read's table stays unlocked

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A SQL read's function catches `no_data_found`, or runs in a parallel worker. During the booking another program closes the customer and cancels her orders, without waiting. The order then commits.

**Cause.** `tablesOfRead` in promisereads.go asks only `pg_locks`.
See, in PostgreSQL's source, doc/src/sgml/mvcc.sgml: an error that leaves a block releases its locks.

**Fix.** `tablesOfRead` also takes the tables that the session's counters show, and runs with no parallel workers, as a snapshot's read does. With `track_counts` off it adds those of the text. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestWhatAPromiseHasReadIsLocked`, with `SELECT caught()`, and the slow story `slow/assumptions/promise_misses_a_caught_block.py`.

**Cost.** One more round trip, and two scans of `pg_class`, each time a SQL read's tables are sought.
