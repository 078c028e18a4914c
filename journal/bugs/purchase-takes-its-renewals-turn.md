# Holds expire in a backlog of purchases that outlasts them

This bug is open.

## How it showed

50 workflows each committed a purchase with a hold of 15 s. The venue took one request at a time, with 0.5 s for a purchase and no time for a hold. No hold was made again before it expired,
so another program took 13 to 17 seats, and their purchases were parked. There was no fault. A tester of holds found it. It is what [an earlier fix](renewal-queues-behind-the-backlog.md) left: as many were lost before that.

## Cause

A purchase whose hold is good takes its renewal's turn (`preferPurchase` in `internal/txn/outbox/hold.go`). So no renewal goes out while the first in line has a good hold, and those behind it expire.

## Tests

`TestHoldsAreMadeAgainInABacklogOfPurchasesThatOutlastsThem` in `internal/txn` is expected to fail.
