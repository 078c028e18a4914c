# store-backlog-draws-429s-for-ever: a record's backlog is larger than its store's rate allows

**Fixed.** Found by a model that tried to break the fixes of delivery.

A store allows 200 writes a second, from a bucket of 200. After an outage it is owed 300 writes to one record. For all 60 s of the script it gets requests of 299, and answers each with 429. Nothing is parked, and batches of 128 would fit.
ae0300e5 has it too.

**Cause.** `storeBatch` in `relay/store.go` goes over to batches only after a failure that is not a 429: see [store-backlog-is-one-huge-request](store-backlog-is-one-huge-request.md).

**Fix.** From a job's third 429 its requests are batches, and each further 429 halves them, since a bucket may be smaller than a batch. Each request that the store takes doubles the next again, or a store that counts requests would get one write in each.

**Test.** `TestABacklogOfWritesReachesAStoreThatLimitsItsRequests` has buckets of 200 and of 10. The script `connectors/store_backlog_draws_429s_for_ever.py` now draws six 429s.

**Cost.** A job that has met many 429s needs up to seven more requests to get back to whole batches.

**The attempt to break it,** by a model that had not written it. One record drains slowly through a bucket of 20 (149 of 200 in 50 s). Eight records stall for over 120 s, and a store that answers 503 gets no smaller request: several-backlogs-stall-a-store, store-backlog-draws-503s-for-ever.
