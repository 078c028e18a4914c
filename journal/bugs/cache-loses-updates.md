# cache-loses-updates: a cache that hides itself serves old loads and lookups

**Fixed,** but for [a cache that ignores the query too](../../docs/conditions.md#what-no-answer-shows). Found by a model that read the documents.

A cache that ignores `no-cache` and adds no `Age` answers in place of its service. Two workflows each take one of ten pallets, and both write 9. The second meets the first's write, and takes that for its own.

**Cause.** The cache's answer is, byte for byte, one that the service could give. `cache_buster` passed it, but was off by default.

**Fix.** Without that key, a read is [asked both ways](../unproven-answers.md#a-cache). Also, a write whose first request meets its own value loads the record again, and is parked if that shows an older version.

**Test.** `TestALoadIsNotAnsweredByACacheThatHidesItself`, `TestWithNoCacheBusterOnlyWhatIsFoundOrSaidBothWaysIsBelieved`, `TestASecondGETCountsAgainstTheRate` and `TestAFirstRequestThatMeetsItsOwnValueIsParkedIfLoadsAreStale`.
