# held-call-overtakes-a-renewal: a later workflow closed a hall's sales before an earlier purchase had made its hold again

## How it showed

A tester of the core found it. A hold named a hall as its resource, and its purchase named one ticket. The committed purchase waited behind a mail for longer than the hold's `lifetime`.
Another workflow then committed an irreversible call that closed the sales of that hall, and the call went out at once. The venue refused the renewal, so the purchase was parked, and its mail went out.

## Cause

[A purchase is owed on the resources of its hold](renewal-locks-nothing.md), but that stops only reads and reversible calls. Held calls are ordered by ordering keys, and a purchase has keys only for its own resources.
The calls of one workflow were likewise chained only by their own resources.

## Fix

From level 3 a purchase is owed a second time, under the prefix `(hold)/`, on each resource that only its hold names. A seal with a held call on such a resource, or on a wider or narrower one, waits until the purchase has finished (`txn/hold.go`).
That covers deciding calls and statements too, which no ordering key could. In the purchase's own workflow, a later held call there is chained behind the purchase. If a decider would apply it first, the call fails, and the error names the ways out.

Ordering keys were not used, because they would send all the purchases in one hall one at a time, and would change the terms of tools whose effects are owed.

## Tests

`TestAHeldCallWaitsOnTheResourcesOfAHoldThatMayBeMadeAgain` in `internal/txn`. `TestAHeldCallFollowsItsWorkflowsPurchaseWhoseHoldMayBeMadeAgainThere` and `TestADecidingCallCannotOvertakeAHoldThatMayBeMadeAgain` in `internal/gateway`. The finder's script passes.

## Cost

Such a commit waits for as long as the purchase does, and can run out of time. A workflow can no longer make a deciding call or a statement on a resource that only the hold of one of its earlier purchases names.
Each such resource takes one more row while its purchase is owed. A hold that lasts for ever is not affected. One that shares its purchase's resources was not at first, which was [a gap](call-that-commutes-with-a-purchase-blocks-its-hold.md).

## The attempt to break it

A tester attacked the fix. A later call on the hall waited for the purchase across a restart of every process, with and without a home. Calls on the hall and on all halls were not starved by a stream of buyers, and 30 buyers of one hall took about as long as before. A purchase and a deciding payment on a resource that only the hold names are now refused in both orders ([buy-and-pay-fit-in-no-order](buy-and-pay-fit-in-no-order.md)).
