# Three kinds of spare hold were left to run out

## How it showed

It was found by reading, during the fix of [another bug](holds-left-after-an-unanswered-purchase.md). These holds were never undone, although they might have been, so each reserved its seat until it ran out, within one `lifetime`:

- one whose undo is still unanswered when the hold ends, or when the purchase's next renewal is due
- one that its relay finds expired, after an earlier request for the purchase went unanswered
- the newest hold of a purchase that a relay reports as made after its lease has ended

No purchase is lost or doubled for it.

## Cause

A purchase has one renewal at a time, so `renew` in `internal/txn/outbox/hold.go` dropped an undo that is in the way of the next hold. In the other two cases the relay's report did not say whether a request used the hold, and to undo one that was used could cancel the purchase.

## What was tried

Commit b6aba702 undid all three kinds:

- An undo that was in the way of the next hold was put off, and went on afterwards under its old key. It spared every hold that the purchase had made since.
- A relay that found a hold expired said whether its own requests could have used it. If not, the hold was undone after the next one had been made.
- If a purchase was reported as made while no request had named its present hold, that hold was undone, for as long as that took.

Each of those undos could arrive after its hold had run out, and the first two nearly always did. That caused [a worse bug](put-off-undo-releases-a-neighbours-seat.md), so the fix was taken out.
Other workflows [wait until such a hold must have run out](refused-for-a-neighbours-old-hold.md), so none is refused because of it.

## Fix

A tool now says [whether its undo may be sent late](spare-hold-outlives-its-undo.md), and the orderer takes over an undo that a renewal cannot finish. So an undo that is in the way of the next hold goes on by itself.
As in b6aba702, a relay that finds a hold expired says whether it could have used it, and a hold that no request has named is undone when its purchase is reported as made.
A hold that an unanswered request for its purchase may have used is still not undone, since that might cancel the purchase.

## The attempt to break b6aba702

A tester made three runs of 50 purchases with holds of 3 s, with failing undos, lost answers, a paused gateway and killed nodes. No used hold was undone, no key was used for two requests, and every committed purchase was made once.
One hold of 636 that no purchase had named was left, in the run with kills, for a reason that was not found. The same tester then found the worse bug, at a venue whose undo names the seat.

## Tests

`TestAnOldHoldIsUndoneThoughItsUndoFailsUntilTheNextRenewal`, `TestAHoldThatItsRelayFindsExpiredIsUndone` and `TestTheNewestHoldIsUndoneIfAnEarlierRelayReportsThePurchase` in `internal/txn` show the three kinds.

## Who found it

A developer found it, while fixing or attacking related code.

## The attempt to break it

A tester attacked the fix as it was at 5b327330. With `"send"`, a home and failing releases, every spare hold was undone once.
When purchases also got 503 and nodes were killed, 14 of 211 holds were left. That fits the rule for holds that may have been used, but the tester did not check each, and did not pause a relay past its lease.
