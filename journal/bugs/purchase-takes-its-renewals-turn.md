# Holds expire in a backlog of purchases that outlasts them

This bug is open.

## How it showed

50 workflows each committed a purchase with a hold of 15 s. The venue took one request at a time, with 0.5 s for a purchase and no time for a hold. No hold was made again before it expired,
so another program took 13 to 17 seats, and their purchases were parked. There was no fault. A tester of holds found it. It is what [an earlier fix](renewal-queues-behind-the-backlog.md) left: as many were lost before that.

## Cause

A purchase whose hold is good takes its renewal's turn (`preferPurchase` in `internal/txn/outbox/hold.go`). So no renewal goes out while the first in line has a good hold, and those behind it expire.

## What was tried

Commit 6750beea measured how long a service takes for a purchase and for a renewal, and gave quick renewals up to half of its time. The finder's burst then lost no seat.
It was undone, because a tester of recent fixes found that it did more harm, with no fault: a backlog at 81% of the service's capacity grew where it had drained, and about 100 of 314 purchases lost their seats.
Holds were made again for purchases that would have been in time, and their undos were not timed. Holds that hung delayed purchases, one slow renewal turned the rule off, and it ignored `concurrency`.

What is left to try is to renew only the holds of purchases that the queue's pace will make late. A service that can make neither the purchases nor the holds in time loses some whatever is chosen.

## Tests

`TestHoldsAreMadeAgainInABacklogOfPurchasesThatOutlastsThem` in `internal/txn` is expected to fail.

## The attempt to break it

A burst of 50 purchases now keeps every seat, and about 950 purchases with killed or paused nodes and lost answers gave no panic and none bought twice. But the new rule makes a backlog at 81% load grow until seats are lost (renewals-feed-their-own-backlog), lets unanswered renewals delay purchases that were in time (unanswered-renewals-delay-purchases), is turned off by one slow answer (one-slow-renewal-ends-the-sharing), and falls short at a concurrency of 8 (renewal-credit-ignores-concurrency).
