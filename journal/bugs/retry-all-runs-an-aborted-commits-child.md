# retry-all-runs-an-aborted-commits-child: after a recovery, a refunded order is shipped

**Fixed.** Found by a model that tested the operator's tools from outside. It was a gap in the fix of [unconfirmed-commit-can-be-read](unconfirmed-commit-can-be-read.md), and shares [one rule](../after-a-lost-history.md#nothing-follows-from-an-unconfirmed-commit) with the other gaps.

**How it showed.** A leader that was cut off logged an order's commit, which submitted its shipment. The majority aborted and refunded the order, and was lost. After `sluice recover`, `submissions retry-all` ran the shipment, both before and after the order was given up.

**Cause.** The recovery parked the child as it parks any submission that was due. Only the text of its reason named the parent.

**Fix.** The commit's row lists the submissions that it has made. A retry of one is refused until the notice is resolved, and `retry-all` passes over it. A `give-up` fails them, and runs no `on_failure`.
The commit's parked effects had the same gap, by reading. Their `retry` is now refused too, unless the commit stands.

**Test.** `TestWhatAnUnconfirmedCommitHasSubmittedRunsOnlyIfItStands`, `TestWhatAnUnconfirmedCommitOwesIsSentOnlyIfItStands`, and the script of this name.

**Cost.** An operator must resolve the notice before the commit's effects and children.

**The attempt to break it,** by a model that had not written it. Tried retry, retry-all, resend, a signal and abort on a withheld commit's children and mail, before and after give-up, and retry-all after done. Nothing ran early, but a give-up failed a child whose id a later commit had also submitted.
