# same-hold-counts-as-renewed: a hold that its service only repeats is taken for renewed

**Closed by rule I28 of level 4:** a new hold is asked for only once the old one must have run out. `TestAVenueThatRepeatsAHoldIsAskedOnlyOnceThatHasEnded` shows that. See [holds](../holds.md). The rest is as it stood at level 3.

## How it showed

A developer confirmed it, from a suspicion. A venue answers a second request for a seat with the hold that the buyer already has, and does not extend it.
The outbox counts a new lifetime from that answer. The seat is free once the hold has really expired, and the purchase is sent on that hold.

## Cause

Every successful answer to a renewal counts as a new hold.

## What was tried

A renewal's job carried the purchase's holds that might not have run out. If the answer named one of them, by the values that the undo takes from it, the relay reported a refusal.
A new key, `repeat_extends`, turned that off for a venue that does extend the hold.

A tester broke that in two ways, at venues that keep to their `lifetime`. After an outage, [a new hold with the expired one's id was disowned](new-hold-with-the-old-id-is-disowned.md), and the purchase was parked.
And [a real second hold with the same value for the undo was not counted as a spare](second-hold-in-one-cart-is-forgotten.md), so another workflow committed on "sold out".
At a venue that extends holds, an unanswered purchase was only delayed.

A wrong commit is worse than this bug, so the change was taken out, with its key. The same answer can mean the old hold, the old hold extended, a new hold with the old id, or a second hold in one cart. No rule on the answer alone tells those apart.

## What a user can do

If the venue marks a repeated hold, as with another status, list that answer under `refused`. The hold is then undone at its expiry and made again.

## Tests

`TestAHoldThatItsServiceOnlyRepeatsIsNotTakenForRenewed` in `internal/txn` is expected to fail.
