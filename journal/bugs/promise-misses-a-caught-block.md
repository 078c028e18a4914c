# promise-misses-a-caught-block: a read's table stays unlocked

**Open.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A SQL read's function catches `no_data_found`, or runs in a parallel worker. During the booking another program closes the customer and cancels her orders, without waiting. The order then commits.

**Cause.** `tablesOfRead` in promisereads.go asks only `pg_locks`.
See, in PostgreSQL's source, doc/src/sgml/mvcc.sgml: an error that leaves a block releases its locks.

**A fix to try.** Use `observation` and `withoutWorkers`, as snapshots do.

**Test.** The slow story `slow/assumptions/promise_misses_a_caught_block.py`.
