# given-up-hold-forgets-raised-lifetime: others were let in while the hold of a purchase that was given up still lasted

It was a regression from d48cdb45.

## How it showed

A tester found it. With `late_undo = "skip"`, a hold's `lifetime` was raised from 6 s to 60 s while its purchase waited, and the hold was made again. The purchase was refused, and an operator gave it up.
The undo was skipped as late. The next workflow was let in 6 s later, was refused the seat, and committed on that with the seat unsold.

## Cause

`releaseHold` counted the hold's latest end by the old lifetime. The fix of [raised-lifetime-frees-the-hall-early](raised-lifetime-frees-the-hall-early.md) had left it out.

## Fix

It goes by the longest lifetime that the purchase's renewals have reported, which a home now returns with the purchase.

## Test

`TestTheUndoOfAPurchaseThatIsGivenUpGoesByARaisedLifetime` in internal/txn.

## Cost

The undo is still skipped, since the hold is counted on only for the old lifetime. So others wait for the whole of the new one after the purchase is given up. A home returns one more field, at level 3.

## The attempt to break it

A tester attacked the fix. The finder's script passed, and so did a variant in a cluster with a home, twice. But the raised lifetime is still not used for a workflow's own hold, if its call was being retried during the raise: after an abort its undo is skipped, and the next workflow is let in after the old lifetime and is refused the seat (pending-hold-forgets-raised-lifetime, 6 of 6). That came with d48cdb45, and not with this fix, which is incomplete and is still better than its bug.
