# failing-undo-delays-the-next-hold: a seat stays free while the undo of its expired hold fails

**Closed by rule I28 of level 4:** no hold is undone after its commit, so the next waits for no undo. `TestTheNextHoldWaitsForNoUndo` shows that. See [holds](../holds.md). The rest is as it stood at level 3.

## How it showed

A tester of the core found it, at a venue that gives one hold for a seat. A purchase waited 13 s for a mail, and its hold of 12 s expired. The hold's undo got 500 until 25 s, while holds and purchases were up.
No new hold was asked for meanwhile, so another customer bought the seat at 18 s, and the purchase was parked.

## Cause

With `late_undo = "send"`, an expired hold is undone before the next is asked for, since its service may keep it for longer than it has promised. A purchase has one renewal at a time,
so the next hold waits until that undo is answered, or its `retry_for` or `key_lifetime` is over.

## What was tried

Once the undo had been handed back and its hold must have run out, the orderer took the undo over, as it does that of a spare hold, and the next hold was asked for. That kept the seat in the test below.
But at a venue that keeps a hold until it is undone, each new hold was then refused, and the purchase was parked after one more lifetime. It now waits for the undo, and is made.
The home cannot tell that refusal from a sold seat, since it does not hear when the orderer's undo ends. A second attempt, which counted the patience for refusals from the end of a request's failures, failed in the same way.
Both would trade one parked purchase for another, so neither was added.

What is left to try is to keep the undo in the purchase's home, ask for one hold between its resends, and go back to the undo, under its key, if that is refused.
That needs two renewals for one purchase, also across a stand-in's end and a restore.

## Tests

`TestAFailingUndoOfAnExpiredHoldDoesNotLeaveTheSeatFree` in `internal/txn` is expected to fail. `TestAPurchaseOutlastsAFailingUndoThatAloneCanFreeItsSeat` passes, and failed with both attempts.
