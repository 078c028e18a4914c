# store-backlog-draws-503s-for-ever: a batch is larger than a store that sheds load will ever take

**Fixed.** Found by a model that tested the fixes of delivery from outside.

A store allows 100 writes a second, from a bucket of 100, and answers 503 to a request that has more. After an outage it is owed 300 writes to one record.
For all 60 s of the script it gets requests of 128. One write is applied, and nothing is parked. D11 says that the backlog drains with no operator.
341ee262 has it too.

**Cause.** `storeBatch` in `relay/store.go` goes below a batch only after a 413 or a 429: see [store-backlog-draws-429s-for-ever](store-backlog-draws-429s-for-ever.md).

**Fix.** `withinRate` counts a job's failures of every kind. From the fourth, each halves the request, down to one write. Each request that the store takes doubles the next.

**Test.** `TestABacklogOfWritesReachesAStoreThatLimitsItsRequests`, and the script `connectors/store_backlog_draws_503s_for_ever.py`.

**Cost.** After an outage, a job that has failed often needs up to seven more requests to get back to whole batches.

**The attempt to break it,** by a model that had not written it. Tried a store whose 503s limit requests, with no burst, instead of writes. The backlog sticks at 33 of 300, and at 129 before the fix: [store-backlog-starts-over-after-each-503](store-backlog-starts-over-after-each-503.md).
