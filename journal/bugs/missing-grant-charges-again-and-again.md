# missing-grant-charges-again-and-again: while a grant is missing, an order's card is charged and refunded at each try

**Open.** A model found it while trying to break the fix of [missing-grant-fails-orders-for-good](missing-grant-fails-orders-for-good.md), which caused it.

**How it shows.** A submitted order charges a card, and its commit meets a missing grant. The card was charged 14 times in 30 s, and refunded after each failed try. The order committed once the grant was back.

**Cause.** Such a commit is now tried again, but leaves no [obstacle](../undo-traces.md#outages), so only the growing pause slows it.

**What is left to try.** To have it leave an obstacle, as an outage does.

**Test.** `slow/record/missing_grant_charges_again_and_again.py`, which is expected to fail.
