# cache-loses-updates: a cache that hides itself serves old loads and lookups

**Open, and narrowed.** Found by a model that read the documents.

A cache that ignores `no-cache` and adds no `Age` answers in place of its service. Two workflows each take one of ten pallets, and both write 9. The second meets the first's write, and takes that for its own.

**Cause.** The cache's answer is, byte for byte, one that the service could give.

**What is mended.**

- A write whose first request meets its own value now loads the record again. An older version than the mismatch has shown proves that loads are stale, and the write is parked. We had thought that the write could not tell this from a proxy that sends it twice, but after such a proxy the load is fresh.
- A service may name a `cache_buster`, a parameter with a new value in each GET. That mends loads, reads and lookups behind any cache that goes by the whole URL.

**What is left** without that setting: a run that only reads, a lookup, and an equal write that is a resend, or whose cached copy has expired since its load.

**Why no default can mend that.** Take a service whose value is still 1, and a cache that says 1 while its service has 2. Every request that the configuration describes gets the same bytes from both, for as long as the cache likes.
To wait, refuse or park would do so for every sound service. So only another request can help, and none is known to be safe.
We built a unique parameter for each GET as the default, and took it out. A service may reject unknown parameters, and Kibana had to drop just such a one for Elasticsearch's sake (elastic/kibana#8539). A service that routes on the whole target would answer 404, which can read as "absent" or "not seen".

**Test.** `TestAFirstRequestThatMeetsItsOwnValueIsParkedIfLoadsAreStale` and `TestACacheBusterPassesACacheThatHidesItself`. `TestALoadIsNotAnsweredByACacheThatHidesItself` is expected to fail.

**Cost.** One more load for a write that a proxy has sent twice. If that load comes from a replica that lags, the write is parked though it was made.
