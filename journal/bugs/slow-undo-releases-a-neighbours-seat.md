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

## The attempt to break it

A tester attacked the fix. The finder's script passed. The tester ran six 30 s loads with 3 s holds and failing releases (two with "skip", one of them with a home and kills; three with "park"; one with "send", a home and a restore). No node crashed, nothing stayed owed, and no hold was undone twice or after its use. Purchases were lost, and held calls met a live hold, only in the two runs in which the script's operator gave up parked effects. The stated cost is real: with the default timeout of 10 s and "park", a lifetime of 10 s parks the undo of every abort, and one of 20 s aborts a workflow that is repaired for an aged hold, which committed at ac2fae30. With "skip" both commit, after a wait. `sluice tools check` does not warn of such a file. The fix also widens pending-hold-forgets-raised-lifetime by one timeout. By reading, the example's and the documents' configurations are not affected, since they say "send". The fix is better than its bug.
