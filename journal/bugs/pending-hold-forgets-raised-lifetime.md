# pending-hold-forgets-raised-lifetime: others were let in while the hold of an aborted workflow still lasted

It was a regression from d48cdb45.

## How it showed

A tester found it. With `late_undo = "skip"`, a hold's `lifetime` was raised from 6 s to 60 s while a workflow's call for it was being retried. The hold was then made, and the workflow aborted.
The undo was skipped as late. The next workflow was let in after 6 s, was refused the seat, and committed on that with the seat unsold.

## Cause

The latest end of a workflow's own hold was counted by the lifetime with which its call had been logged. Only the answer to a renewal told the present one.

## Fix

From level 3, the answer to every call that expires tells the lifetime that its tool has then. The hold's latest end goes by the longer of the two, whether the answer comes before the abort or after it.
A purchase takes that lifetime over with the hold, so it also counts if the hold becomes a spare one or the purchase is given up.

## Tests

`TestTheUndoOfAWorkflowsOwnHoldGoesByARaisedLifetime` and `TestAPurchaseKnowsThatItsOwnHoldWasMadeWithARaisedLifetime` in internal/txn, and `TestTheAnswerToAWorkflowsOwnHoldTellsItsLifetime` in internal/gateway/relay.

## Cost

The undo is still skipped, since the hold is counted on only for the old lifetime. So others wait for the whole of the new one. The answer to a hold has about five more bytes in the log, at level 3.

## The attempt to break it

A tester reran four of the finder's cases, which pass, and six more with a raised, a lowered and an unchanged lifetime, an abort and a purchase. The next workflow waited until the hold had run out and no longer, and no regression was found. If the hold's answer is lost and an operator resolves it as done, the old lifetime still counts, and the next workflow can commit on a false refusal (resolved-hold-forgets-raised-lifetime). The fix is better than its bug.
