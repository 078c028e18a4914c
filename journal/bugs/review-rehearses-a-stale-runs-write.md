# review-rehearses-a-stale-runs-write: a stale run's write aborts its workflow for good

**Fixed.** Found by a model that checked a record of clients' requests against the promises.

A rival spent a balance. The review rehearsed the old payment on it, and the workflow aborted with "violates check constraint".

**Cause.** That of [review-repeats-a-stale-runs-read](review-repeats-a-stale-runs-read.md).

**Fix.** A call that its service fails in a review counts as changed, so the function runs again, and meets the failure itself if it still makes that call. An outage still aborts the attempt, which may be retried.

**Test.** `TestAStaleRunWhoseWritesNoLongerFitIsRepaired`.

**Cost.** One more run if the write keeps failing.
