# After one unanswered request for a purchase, none of its holds was undone any more

## How it showed

A tester of the core ran the outside check's trial `holds` on overloaded cores, and 69 holds of committed purchases were left to expire. Requests timed out there all the time, and most of these holds were made after a request for their purchase
had taken effect. No purchase was doubled or lost for it. The record does not show requests that a service answers from memory, so it cannot tell the cases below apart.

## Cause

A hold counted as possibly used as soon as a relay was given its purchase. A relay's word that nothing had taken effect counted only if no earlier request was in doubt.
So after one lost answer, a purchase that waited out an outage left every hold to expire, and kept two seats for half of that time.

## Fix

A relay that hands back a purchase also says whether its own requests can have used the hold that it was given. If no request can have used that hold, it is undone once the next has been made. Renewals exist only at level 3.

## What has no fix

A hold that an unanswered or accepted request has named runs out by itself, as [the documents say](../../docs/configuration.md#holds-that-expire). Suppose that a request with hold A is not answered, A runs out, and the resend with hold B is accepted.
In one execution the first request made the purchase, the service repeats its answer, and B is spare. In another the first request was lost, and the purchase has used B. Sluice sees the same answers in both, and to undo B could cancel a committed purchase.

The outside check wants every spare hold undone, which is more than that allows. It holds while the venue answers within its `timeout`, as it does in that trial unless the machine is starved.

Three more kinds are left to run out, within one `lifetime`, although they might be undone: a hold that its relay finds expired, one whose undo is still unanswered when the next renewal is due,
and the newest hold of a purchase that a relay reports as made after its lease has ended. That was [another bug](spare-holds-run-out.md).

## The purchase that met an expired hold

In the same run the venue refused one purchase, whose hold was 6.06 s old with a lifetime of 6 s. The venue judges a hold when it handles a request, and it was starved: the requests that it handled within 10 ms of this one
had waited in it for up to 1.4 s. No request leaves in the last `clock_error` of a hold, which was 1 s. So this fits a request that left in time, and a service that refused it, after which the purchase was rightly parked.
That is not proved, since the record had no time of arrival for a refusal. It now has one.

## Tests

`TestHoldsAreUndoneAgainOnceAnUnansweredPurchaseIsOnlyTurnedAway` in `internal/txn`, and `TestAResentPurchaseIsHandedBackWithWordOfWhetherItMayHaveUsedItsHold` in the relay.
The model of a venue used to excuse a hold that a resend had named even if that was turned away. It no longer does.

## Cost

Two new fields, and one undo for each renewal of such a purchase.

## The attempt to break it

Ran about 270 workflows with lost answers to holds and purchases, with killed nodes or a restore. No hold that a purchase had used was undone, and none was undone twice; whether every spare hold of a commit was undone was not checked.
