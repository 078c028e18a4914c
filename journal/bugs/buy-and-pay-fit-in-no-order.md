# buy-and-pay-fit-in-no-order: a purchase and a deciding payment were refused in both orders, with no safe way out

**Closed by rule I28 of level 4:** a purchase rests on its first hold, so a deciding payment may follow it on that hold's resource. `TestAPaymentWithNoUndoCommitsWithAPurchaseWhoseHoldItOverlaps` shows that. See [holds](../holds.md). The rest is as it stood at level 3.

## How it showed

A tester found it while attacking the fix of [held-call-overtakes-a-renewal](held-call-overtakes-a-renewal.md), which had caused it. A hold and a deciding payment named an order, and the purchase only a seat.
With the payment first, the error said to call the purchase first. With the purchase first, it said to use another workflow or a tool that is sent after the commit. Both of those give up all-or-nothing.

## Cause

The refusal is right, since a venue may refuse to make a hold again on an order that has been paid. But its error named no safe way to do the job.

## Fix

The error names two ways that keep both calls in one workflow: make the payment reversible and call it first, or, if it cannot change the hold's answer, give the two resources that do not overlap.

## Tests

`TestADecidingCallThatFitsInNoOrderIsToldHowToStayInItsWorkflow` and `TestBothWaysOutKeepAPurchaseAndAPaymentAllOrNothing` in `internal/gateway`.

## Cost

The program is still refused until its configuration is changed. A payment that has no undo, and that really can change the hold's answer, cannot share a workflow with that purchase.

## The attempt to break it

A tester followed both ways that the error names, with real processes at 1a568505. Each committed a hold, a payment and a purchase.
When the payment or the hold was refused instead, nothing was bought, and whatever had been made was undone. The finder's program is still refused in both orders.

## What is still open

A payment that has no undo, and that really can change the hold's answer, has no safe way to share a workflow with the purchase. `TestAPaymentWithNoUndoCommitsWithAPurchaseWhoseHoldItOverlaps` shows that, and is expected to fail.
A deciding payment is made before the purchase in either order of the calls. If the hold then expires, the payment may have made the venue refuse another, and the workflow would stand paid with no seat.
To accept the two calls would trade a refusal for that half of a workflow, so the refusal was kept.
