# review-repeats-a-stale-runs-read: a stale run's read aborts its workflow for good

**Fixed.** Found by a model that checked a record of clients' requests against the promises.

A rival replaced a shipment. The review tracked the old one again, and the workflow aborted with a 404 that its function never saw.

**Cause.** Any failure in a review ended the attempt.

**Fix.** A call that its service fails in a review counts as changed, so the function runs again, and meets the failure itself if it still makes that call. An outage still aborts the attempt, which may be retried.

**Test.** `TestAReadThatFailsOnlyInItsReviewHasItsRunRepaired`.

**Cost.** One more run if the read keeps failing.

**The attempt to break it,** by a model that had not written it. A rival made a stale run's SQL read divide by zero. The workflow committed.
