# withheld-submission-is-not-found: after a recovery, a confirmed submission is said never to have been made

**Fixed.** Found by a model that tested the operator's tools from outside. It was a gap in the fix of [unconfirmed-commit-can-be-read](unconfirmed-commit-can-be-read.md), and shares [one rule](../after-a-lost-history.md#nothing-follows-from-an-unconfirmed-commit) with the other gaps.

**How it showed.** Two replicas crashed just before a submitted workflow's commit. After `sluice recover`, `app.result` raised `NOT_FOUND`, which is not retryable. The charge stood, and the workflow was `COMMITTED` once its notice was resolved.

**Cause.** The commit had removed the submission, and its outcome was withheld. A gateway takes an id with neither for one that was never submitted.

**Fix.** The commit's row has the submission's name, and answers for it. The submission is `PARKED`, which tells a caller that it may yet commit, and the reason names the notice. To cancel or retry it is refused with that reason.

**Test.** `TestASubmissionWhoseCommitIsWithheldIsParked`, and the script of this name.

**Cost.** `sluice submissions` does not list it, since its notice is what an operator must resolve.
