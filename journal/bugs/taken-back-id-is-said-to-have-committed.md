# taken-back-id-is-said-to-have-committed: after a recovery, a retry is told that a refunded order has committed

**Fixed.** Found by a model that tested the operator's tools from outside. It was a gap in the fix of [unconfirmed-commit-can-be-read](unconfirmed-commit-can-be-read.md), and shares [one rule](../after-a-lost-history.md#nothing-follows-from-an-unconfirmed-commit) with the other gaps.

**How it showed.** An operator gave up an unconfirmed commit, so its id was `FAILED`. Once `outcome_memory` had passed, a retry got `FORGOTTEN`, whose message says that the id has committed.

**Cause.** The commit had left a tombstone in its home, which outlived the failure.

**Fix.** The commit's row stays after a `give-up`, with the failure, until that tombstone has expired. It answers for the id in place of the homes.
To delete the tombstone would have needed a word to every home that the id has had since.

**Test.** `TestAnIDThatWasTakenBackIsFailedUntilItsTombstoneHasExpired`, and the script of this name.

**Cost.** Each commit that is taken back keeps a small row in the orderer's memory, by default for 30 days.
