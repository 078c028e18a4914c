# slow-undo-releases-a-neighbours-seat: an undo left before its hold's end, and took effect after it

It is a part of [late-undo-releases-a-neighbours-seat](late-undo-releases-a-neighbours-seat.md) that the fix of that bug left.

## How it showed

A tester found it, with `late_undo = "skip"`. The release of a seat left at 8 s, and took 6 s, within its `timeout` of 10 s. The hold ended at 12 s, and the next workflow got that seat.
The release then freed it, so that workflow's mail went out and its purchase was parked.

## Cause

The relay compared the hold's end only with the moment of sending.

## Fix

Unless its tool says `"send"`, an undo leaves only if its whole `timeout` fits before the hold's end. Keeping other workflows waiting for longer would not have protected other programs.

## Test

`TestAnUndoThatMayNotComeLateNeedsItsWholeTimeOutBeforeItsHoldEnds` in internal/gateway/relay.

## Cost

With `"skip"` or `"park"`, undos are skipped or parked from one `timeout` earlier. That takes in the undo of every spare hold if the `timeout` is over about a third of the `lifetime`, and every undo if it is over the whole.
A release that takes effect after its `timeout` can still free another's seat, as no sender can prevent.
