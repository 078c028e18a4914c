# Three kinds of spare hold are left to run out

This bug is open.

## How it showed

It was found by reading, during the fix of [another bug](holds-left-after-an-unanswered-purchase.md). These holds are never undone, although they might be, so each reserves its seat until it runs out, within one `lifetime`:

- one whose undo is still unanswered when the hold ends, or when the purchase's next renewal is due
- one that its relay finds expired, after an earlier request for the purchase went unanswered
- the newest hold of a purchase that a relay reports as made after its lease has ended

No purchase is lost or doubled for it.

## Cause

A purchase has one renewal at a time, so `renew` in `internal/txn/outbox/hold.go` drops an undo that is in the way of the next hold. In the other two cases the relay's report does not say whether a request used the hold, and to undo one that was used could cancel the purchase.

## What was tried

Commit b6aba702 undid all three kinds:

- An undo that was in the way of the next hold was put off, and went on afterwards under its old key. It spared every hold that the purchase had made since.
- A relay that found a hold expired said whether its own requests could have used it. If not, the hold was undone after the next one had been made.
- If a purchase was reported as made while no request had named its present hold, that hold was undone, for as long as that took.

Each of those undos could arrive after its hold had run out, and the first two nearly always did. That caused [a worse bug](put-off-undo-releases-a-neighbours-seat.md), so the fix was taken out.
Other workflows [wait until such a hold must have run out](refused-for-a-neighbours-old-hold.md), so none is refused because of it.

A fix must know that an undo names one hold, and not a seat that can be given to somebody else. No setting says that: `{@result.id}` and `{@result.seat}` look alike to Sluice.

## The attempt to break that fix

A tester made three runs of 50 purchases with holds of 3 s, with failing undos, lost answers, a paused gateway and killed nodes. No used hold was undone, no key was used for two requests, and every committed purchase was made once.
One hold of 636 that no purchase had named was left, in the run with kills, for a reason that was not found. The same tester then found the worse bug, at a venue whose undo names the seat.

## Tests

`TestAnOldHoldIsUndoneThoughItsUndoFailsUntilTheNextRenewal`, `TestAHoldThatItsRelayFindsExpiredIsUndone` and `TestTheNewestHoldIsUndoneIfAnEarlierRelayReportsThePurchase` in `internal/txn` show the three kinds, and are expected to fail.

## Who found it

A developer found it, while fixing or attacking related code.
