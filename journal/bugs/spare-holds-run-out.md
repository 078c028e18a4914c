# Three kinds of spare hold were left to run out

## How it showed

It was found by reading, during the fix of [another bug](holds-left-after-an-unanswered-purchase.md). These holds were never undone, although they might have been, so each reserved its seat until it ran out, within one `lifetime`:

- one whose undo is still unanswered when the purchase's next renewal is due
- one that its relay finds expired, after an earlier request for the purchase went unanswered
- the newest hold of a purchase that a relay reports as made after its lease has ended

No purchase was lost or doubled for it.

## Cause

A purchase has one renewal at a time, so `renew` in `internal/txn/outbox/hold.go` dropped an undo that was in the way of the next hold. In the other two cases the relay's report did not say whether a request used the hold, and to undo one that was used could cancel the purchase.

## Fix

Renewals exist only at level 3. See `internal/txn/outbox/spare.go`.

- An undo that is in the way of the next hold is put off, and goes on afterwards under its old key. It then spares every hold that has been made since.
  An id of its own would have let it race with the next hold, which may have the same seat if the venue chooses seats and its undo names them.
- A relay that finds a hold expired says whether its own requests can have used it, as one that hands a purchase back already did.
- If a purchase is reported as made while no request has named its present hold, that hold is undone. The undo spares the last hold that may have been used.

An undo that has been put off is dropped at a restore, and once 16 later holds have been made. Its hold is then ten lifetimes old.
A hold that a request may have used is still never undone, which [has no fix](holds-left-after-an-unanswered-purchase.md#what-has-no-fix).

## Tests

`TestAnOldHoldIsUndoneThoughItsUndoFailsUntilTheNextRenewal`, `TestAHoldThatItsRelayFindsExpiredIsUndone` and `TestTheNewestHoldIsUndoneIfAnEarlierRelayReportsThePurchase` in `internal/txn`.
`TestAResentPurchaseWhoseHoldHasExpiredSaysWhetherItMayHaveUsedIt` and `TestAnUndoThatWasPutOffSparesEveryLaterHold` in the relay.

## Cost

Four new fields. While a service's undos fail, a waiting purchase keeps up to 16 of them.

## Who found it

A developer found it, while fixing or attacking related code.
