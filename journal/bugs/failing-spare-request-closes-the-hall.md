# failing-spare-request-closes-the-hall: others wait while a request for a hold that nobody needs keeps failing

**Closed by rule I28 of level 4:** no second hold is asked for while the first stands. `TestAPurchaseOnItsFirstHoldKeepsNobodyWaitingAfterwards` shows that. See [holds](../holds.md). The rest is as it stood at level 3.

## How it showed

A tester found it together with [failing-spare-undo-closes-the-hall](failing-spare-undo-closes-the-hall.md). A purchase's request for a second hold got 500 each time, and the purchase was made with its first.
Another workflow on the hall still waited after 50 s, with holds of 4 s, and nothing was parked. It waits until the venue answers, or until the request's `retry_for` or `key_lifetime` is over, and then for one more `lifetime`.

## Cause

A request that may have made a hold is carried to its end, so that the hold can be undone. Each resend may be the one that makes the hold, so the purchase lingers meanwhile.

## What was considered

To stop waiting while the request is still resent would bring back [a wrong commit](refused-for-a-neighbours-old-hold.md).
What is left to try is to stop resending after a `lifetime`, and to wait for one more. That changes a rule of I28, and the simulator's check that no such request is dropped. It has not been tried.

## Tests

`TestAFailingRequestForASpareHoldKeepsNobodyWaitingForLong` in `internal/txn` is expected to fail.
