# renewal-takes-a-neighbours-seat: one purchase's renewal can take the seat that another's has just released

**Closed by rule I28 of level 4:** a purchase goes first, and never has two holds. `TestNoBuyerInAFullHallAsksForAHoldWhileItHasOne` shows that. See [holds](../holds.md). The rest is as it stood at level 3.

It no longer parks a purchase in the finder's cases.

## How it showed

A tester of the core found it. A hall had two places, which two committed purchases held with holds that commute. Both waited behind a mail for about one `lifetime`.
The first one's second hold was refused, so its hold was undone at its expiry. The other's second hold fell in that gap. The first purchase was parked, although the venue was up and had no other customer.
If the venue released holds by id, the place was soon free again, but nothing asked for it until the purchase's turn.

## Cause

A renewal takes no lock. A purchase [keeps other workflows off its hold's resources](renewal-locks-nothing.md), but not the renewals of purchases that have already committed.
And a refusal after the undo of the old hold was taken as final.

## What is fixed

Purchases are neighbours if their holds expire and may share a resource: the holds commute, or belong to one workflow. For those, a refusal is not final until any spare hold must have run out,
and the hold is asked for again with pauses (`patienceUs` in `internal/txn/outbox/hold.go`). Renewals exist only at level 3.

With that alone, three of the finder's cases pass that fail without it: two places with an undo by name, two with an undo by id and a later customer, and a full hall of 20.

## What is left

- A renewal still takes the place that a neighbour has just released. That neighbour has no hold until the spare one is undone or has run out, and another program can get there first.
- A purchase whose seat another program has bought asks again too, and can take a neighbour's place in that neighbour's gap. One purchase is parked either way, but it is then the neighbour.
  Before, only the one request at the purchase's turn could do that. The repeated request is kept because without it purchases are parked though the venue has no other customer.

## What was tried

Neighbours gave way to each other. None asked for a second hold from the time that a neighbour's was refused, or expired, until that neighbour had a new one. A repeated request waited while a neighbour's hold was being replaced.
With added homes, all their effects went to home 1, so that one outbox knew them all.

A tester attacked that. A full hall of 100 buyers with no other customer sold every seat, and so did a hall whose undo names the buyer. Two runs of 50 commuting purchases with failing requests, one with two added homes and killed nodes, made each purchase once.
But [one neighbour's refusal made ten others give up their second holds](one-refusal-costs-every-neighbour-its-seat.md), so that all were parked when other customers came, or stalled while the undo failed. That is worse than this bug, so the giving way was taken out.

Never asking for a second hold that commutes would leave every seat free once in each lifetime, even in a hall with room.
To give way only while a neighbour has no hold has not been tried.

## Tests

In `internal/txn`, `TestARenewalDoesNotTakeTheSeatThatANeighbourHasJustReleased` and `TestAPurchaseWhoseSeatIsSoldDoesNotTakeANeighbours` are expected to fail.
`TestAPurchaseGetsBackTheSeatThatANeighboursRenewalTook`, `TestAPurchaseGetsBackTheSeatThatANeighboursSlowRenewalTook` and `TestEveryBuyerInAFullHallGetsAPlace` fail without the repeated request.

## Cost

One new field. A purchase with neighbours whose seat really is sold is parked later, by a lifetime and then another lifetime or two minutes, whichever is less.
