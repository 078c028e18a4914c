# One purchase's renewal took the seat that another's had just released

## How it showed

A tester of the core found it. A hall had two places, which two committed purchases held with holds that commute. Both waited behind a mail for about one `lifetime`.
The first one's second hold was refused, so its hold was undone at its expiry. The other's second hold fell in that gap. The first purchase was parked, although the venue was up and had no other customer.
If the venue released holds by id, the place was soon free again, but nothing asked for it until the purchase's turn.

## Cause

A renewal takes no lock. A purchase [keeps other workflows off its hold's resources](renewal-locks-nothing.md), but not the renewals of purchases that have already committed.
And a refusal after the undo of the old hold was taken as final.

## Fix

Purchases are neighbours if their holds expire and may share a resource: the holds commute, or belong to one workflow. See `internal/txn/outbox/neighbours.go`. Renewals exist only at level 3.

- A purchase whose hold is good asks for no second one from the time that a neighbour's is refused, or expires, until that neighbour has a new hold.
- A request that has already left can still land in the gap. So a refusal is not final until any spare hold must have run out, and the hold is asked for again with pauses.
- Such a repeated request waits while a neighbour's hold is being replaced. Otherwise a purchase whose seat another program has bought would take its neighbour's.
- With added homes, the effects of a workflow with such a commuting hold all go to home 1, so that one outbox knows all the neighbours.

Never asking for a second hold that commutes would be simpler. It would leave every seat free once in each lifetime, even in a hall with room.

## Tests

In `internal/txn`, `TestARenewalDoesNotTakeTheSeatThatANeighbourHasJustReleased`, `TestAPurchaseGetsBackTheSeatThatANeighboursSlowRenewalTook` and `TestEveryBuyerInAFullHallGetsAPlace` fail without the fix.
`TestAPurchaseWhoseSeatIsSoldDoesNotTakeANeighbours` and `TestNeighboursInAHallWithRoomAreNeverWithoutAHold` guard against simpler ones.

The finder's scripts with no other customer pass. In the one with a customer, that customer now arrives between the undo of the second purchase's own hold and its next, and still gets the seat.
[That gap has no fix](hold-expires.md#the-attempt-to-break-it) in a full hall, and the second purchase had escaped it only by taking its neighbour's seat. A customer who comes outside the gaps finds no seat.

## Cost

One new field and one new table. A purchase with neighbours whose seat really is sold is parked later, by a lifetime and then another lifetime or two minutes, whichever is less.
While it asks, and while any neighbour's refused hold runs out, the others on that resource keep their holds until expiry, and so have the gap.
Workflows with commuting holds that expire and name a resource get only home 1's share of each service's `concurrency`.
A stand-in, or a purchase from before the first home was added, is in another outbox than its later neighbours. Between those, only the repeated request applies.
