# held-call-overtakes-a-spare-hold: a later call acted on a hall in which a spare hold still took a place

## How it showed

A tester of the core found it, with no fault. A hall had two places, and a purchase's hold was made again while it waited for a mail. A later call handed the unsold places to an agency.
It arrived after the purchase and before the undo of the first hold, so the agency got no place where it should have had one. The call could be another workflow's, or that of the purchase's own. It also overtook the spare hold of a workflow that had aborted after a slow decider.

## Cause

A purchase that [lingers for its spare holds](refused-for-a-neighbours-old-hold.md) keeps reads and reversible calls waiting, but let all its followers go.

## Fix

Another workflow's held call [waits at its commit](call-that-commutes-with-a-purchase-blocks-its-hold.md) until the purchase has ceased to linger, and so it does for the spare holds of an aborted workflow.
In the purchase's own workflow, a later held call on a resource of the hold follows the purchase, and is kept while that lingers. A second purchase, with its own hold there, is not kept.

## Tests

`TestAHeldCallWaitsOnAResourceThatAPurchaseSharesWithItsHold`, `TestAHeldCallWaitsForTheSpareHoldOfARefusedIntent` and `TestAHeldCallWaitsForTheSpareHoldOfItsOwnWorkflowsPurchase` in internal/txn.

## Cost

An effect has a new field. If a spare hold is left to run out, such a call and those that follow it go out up to one `lifetime` later.

## The attempt to break it

A tester reran the cases that first showed the bug at 5b327330. Five passed, one of them with its second commit in the background, since that now waits for the parked purchase. Under load no held call met a live hold.
The case of an aborted workflow still failed in both runs. That is [held-call-overtakes-an-aborted-spare-hold](held-call-overtakes-an-aborted-spare-hold.md), which has since been fixed.
