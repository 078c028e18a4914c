# Holds expire in a backlog of purchases if their service is slow to make them

This bug is open.

## How it showed

It is what the fix of [another bug](purchase-takes-its-renewals-turn.md) leaves. If a hold takes its service over a quarter as long as a purchase, or the service has lately refused a second hold, purchases take their renewals' turns.
In a backlog of purchases that outlasts the holds, those at its end then expire before they are made again. Another program can take such a seat, and its purchase is parked.

## What was tried

Renewals that always take their own turns [made a backlog outlast holds that it would have been in time for](renewal-queues-behind-the-backlog.md).
To choose between the two, the outbox would have to foresee when each purchase's turn comes. A service that can neither make the purchases nor the holds in time loses some whatever is chosen.

## Tests

`TestHoldsAreMadeAgainInABacklogOfPurchasesAtAVenueThatIsSlowToMakeThem` in `internal/txn` is expected to fail.
