# Three kinds of spare hold are left to run out

This bug is open.

## How it showed

It was found by reading, during the fix of [another bug](holds-left-after-an-unanswered-purchase.md). These holds are never undone, although they might be, so each reserves its seat until it runs out, within one `lifetime`:

- one whose undo is still unanswered when the purchase's next renewal is due
- one that its relay finds expired, after an earlier request for the purchase went unanswered
- the newest hold of a purchase that a relay reports as made after its lease has ended

No purchase is lost or doubled for it.

## Cause

A purchase has one renewal at a time, so `renew` in `internal/txn/outbox/hold.go` drops an undo that is in the way of the next hold. In the other two cases the relay's report does not say whether a request used the hold, and to undo one that was used could cancel the purchase.

## What a fix needs

No fix has been tried. The undo of an old hold needs an id of its own, and those two reports need to say which hold their requests named.

## Tests

`TestAnOldHoldIsUndoneThoughItsUndoFailsUntilTheNextRenewal` in `internal/txn` shows the first kind, and is expected to fail.

## Who found it

A developer found it, while fixing or attacking related code.
