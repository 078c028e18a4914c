# Holds expire in a backlog of purchases that outlasts them

**Closed by rule I28 of level 4:** a seal waits until its purchase fits in the first half of its hold's lifetime. `TestNoHoldExpiresInABacklogOfPurchases` shows that. See [holds](../holds.md). The rest is as it stood at level 3.

## How it showed

50 workflows each committed a purchase with a hold of 15 s. The venue took one request at a time, with 0.5 s for a purchase and no time for a hold. No hold was made again before it expired,
so another program took 13 to 17 seats, and their purchases were parked. There was no fault. A tester of holds found it. It is what [an earlier fix](renewal-queues-behind-the-backlog.md) left: as many were lost before that.

## Cause

A purchase whose hold is good takes its renewal's turn (`preferPurchase` in `internal/txn/outbox/hold.go`). So no renewal goes out while the first in line has a good hold, and those behind it expire.

## What was tried

Commit 6750beea measured how long a service takes for a purchase and for a renewal, and gave quick renewals up to half of its time. The finder's burst then lost no seat.
It was undone, because a tester of recent fixes found that it did more harm, with no fault: a backlog at 81% of the service's capacity grew where it had drained, and about 100 of 314 purchases lost their seats.
Holds were made again for purchases that would have been in time, and their undos were not timed. Holds that hung delayed purchases, one slow renewal turned the rule off, and it ignored `concurrency`.

A second attempt renewed only when the pace of purchases showed that the youngest waiting hold would expire first. It allowed for `concurrency`, timed undos and failures too,
sent one renewal as a probe, and stopped unless a renewal took under a quarter of a purchase's time. It ran in the real outbox against a model of a venue with purchases of about 0.5 s, holds of 15 s and a concurrency of 1.
The table counts the purchases whose seat was free at some time.

| backlog | a hold takes | now | with that rule |
| --- | --- | --- | --- |
| a burst of 50 | 5 ms or 100 ms | 19 | 0 |
| a burst of 50 | 5 s | 19 | 29 |
| a burst of 31 | 5 s | 0 | 10 |
| a burst of 29, and then 95% load for three minutes | 500 ms | 0 | 313 of 371 |

In the last row the backlog was only just in time. The rule made a few purchases late, each late one needed three requests, and the backlog never recovered.
So the rule loses seats that are kept now, with no fault, and it was not added.

## Why no order of requests is always right

Let a venue take one request at a time, with a `timeout` of 10 s. Two purchases wait, and both holds end in 2.5 s. Whatever Sluice has seen so far, it must send a purchase or a renewal.

- If it sends a purchase, that may take 3 s while holds take no time. The other seat is then free, and renewals first would have kept both.
- If it sends a renewal, that may take 3 s while purchases take 1 s. The other seat is then free, and two purchases would have kept both.

A rule can only choose which backlogs lose. What could still help is a setting by which the user states that holds are quick, or refusing a commit whose purchase would wait too long.

## Tests

`TestHoldsAreMadeAgainInABacklogOfPurchasesThatOutlastsThem` in `internal/txn` is expected to fail.

## The attempt to break it

A burst of 50 purchases now keeps every seat, and about 950 purchases with killed or paused nodes and lost answers gave no panic and none bought twice. But the new rule makes a backlog at 81% load grow until seats are lost (renewals-feed-their-own-backlog), lets unanswered renewals delay purchases that were in time (unanswered-renewals-delay-purchases), is turned off by one slow answer (one-slow-renewal-ends-the-sharing), and falls short at a concurrency of 8 (renewal-credit-ignores-concurrency).
