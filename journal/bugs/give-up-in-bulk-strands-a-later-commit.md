# give-up-in-bulk-strands-a-later-commit: after a recovery, a refunded workflow can only be called committed

**Fixed.** Found by a model that tested the operator's tools from outside. It was a gap in the fix of [unconfirmed-commit-can-be-read](unconfirmed-commit-can-be-read.md), and shares [one rule](../after-a-lost-history.md#nothing-follows-from-an-unconfirmed-commit) with the other gaps.

**How it showed.** Two unconfirmed commits had put the same value in one record. `sluice resolve` with a filter gave up the older first. The newer could then never be given up, and its records stayed withheld.

**Cause.** A `give-up` compared values to see whether a later commit had written a record. So it also let an older commit erase an equal write that stood.

**Fix.** Each write names the commit that overwrote it, until that one is taken back. A `resolve` with a filter tries its failures again newest first, as well as oldest first.

**Test.** `TestAnEqualValueDoesNotLetAnOlderCommitBeTakenBackFirst`, and the script of this name.

**Cost.** None is known.
