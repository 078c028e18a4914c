# late-undo-releases-a-neighbours-seat: an undo that names a seat can arrive after its hold has run out

## How it showed

A developer found it by reading, during the fix of [failing-spare-undo-closes-the-hall](failing-spare-undo-closes-the-hall.md). A venue refuses a second hold, and its undo names only the seat.
The purchase's hold runs out while its undo fails, and the venue gives the seat to another customer. The undo then gets through, and releases that customer's seat.

## Cause

A purchase's only hold is undone at its expiry on purpose, since the venue may keep it for longer, and so refuse the next. That undo is resent until it is answered, and so is the undo of an aborted workflow's hold.
The undo of a spare hold stops at the hold's end. But the end of a hold that was made again counts from its answer, or from the commit if a decider was late, so that undo can be late by as much as those were.

## What was tried

The end of every spare hold was counted from its first request. That left holds which were much younger than they seemed, and a fault test failed, so it was taken out.

## Fix

From level 3 every undo of a call with a `lifetime` carries that hold's end, counted from its first request: the undo of a spare hold, of a purchase's only hold, of an aborted or repaired call, and of a purchase that is given up.
A relay sends it from then on only if [its tool says that this is safe](spare-hold-outlives-its-undo.md). Otherwise the hold is left to run out, or the undo is parked.

## Tests

`TestTheUndoOfAPurchasesOnlyHoldDoesNotReleaseANeighboursSeat` and `TestNoUndoOfAHoldIsSentLateUnlessItsToolSaysSo` in `internal/txn`. `TestARepairGoesOnWithoutTheLateUndoThatItsToolSkips` in `internal/lab/stub` has a slow approval.

## Cost

Without `late_undo = "send"`, a purchase's only hold is not undone at its expiry. The next is asked for until the venue gives it, so the seat is free for a little longer.
If the venue refuses a second hold and keeps the first beyond its `lifetime`, the purchase is then parked, where it used to be made.
With `"skip"`, a late undo keeps others waiting until its hold must have run out, which is one `lifetime` after its answer, or after its purchase was given up. With `"park"`, it needs an operator, and aborts an attempt that is being repaired.

## The attempt to break it

A tester saw no undo reach the venue after its hold's end under load, with `"skip"` or `"park"`. But one that left in time and took effect late, within its `timeout`, still released the next workflow's seat.
That is [slow-undo-releases-a-neighbours-seat](slow-undo-releases-a-neighbours-seat.md), which has since been fixed, as have [the two regressions](spare-hold-outlives-its-undo.md#the-attempt-to-break-it) of the same commit.
