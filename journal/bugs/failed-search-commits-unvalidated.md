# failed-search-commits-unvalidated: a run commits on a search that no longer finds too much

**Fixed.** Found by a model that tested the clients from outside.

A workflow caught `TOO_LARGE`, and committed "overflowing" after another had deleted every record.

**Cause.** The failure came from the leader and not from a service, so it neither barred the commit nor entered the footprint.

**Fix.** The leader returns the first records, which are too large already. The run is sealed with that shorter search and those records. The first try barred the commit, which also stopped a run that narrows its search. See [the rule](../all-that-a-run-is-told.md).

**Test.** `TestASearchThatHasFoundTooMuchIsValidated`.

**Cost.** The failed search sends, and its seal holds, a little over 1 MiB of records.

**The attempt to break it,** by a model that had not written it. Caught TOO_LARGE and searched again with a limit, with and without a rival. Each committed the right count.
