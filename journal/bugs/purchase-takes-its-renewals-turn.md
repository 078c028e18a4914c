# Holds expired in a backlog of purchases that outlasted them

## How it showed

50 workflows each committed a purchase with a hold of 15 s. The venue took one request at a time, with 0.5 s for a purchase and no time for a hold. No hold was made again before it expired,
so another program took 13 to 17 seats, and their purchases were parked. There was no fault. A tester of holds found it. It is what [an earlier fix](renewal-queues-behind-the-backlog.md) left: as many were lost before that.

## Cause

A purchase whose hold was good took its renewal's turn. So no renewal went out while the first in line had a good hold, and those behind it expired.
And turns were counted in requests, so a renewal that takes no time would have waited for a whole purchase all the same.

## Fix

From level 3 the outbox keeps a moving mean of how long a service takes for a purchase, and for a renewal (`internal/txn/outbox/share.go`).
If a renewal takes less than a quarter as long, due renewals go ahead of the queue, for as long as the last purchase took. A purchase whose hold is made again in time then waits for its own turn.
Otherwise, or once the service has refused a second hold, purchases take their renewals' turns as before.

## Tests

`TestHoldsAreMadeAgainInABacklogOfPurchasesThatOutlastsThem` in `internal/txn` fails without the fix. `TestAVenueThatRefusesASecondHoldIsNotAskedForOneBeforeEachPurchase` guards against its cost.

## Cost

Three new fields of a service's row. A backlog that would have been just in time now has its holds made again, and so takes up to half as long again. Until a service's first renewal has been timed, one goes after each purchase.

A service that is not that quick to make a hold is an [open bug](slow-renewals-in-a-backlog.md).
