# late-undo-releases-a-neighbours-seat: an undo that names a seat can arrive after its hold has run out

This bug is open.

## How it showed

A developer found it by reading, during the fix of [failing-spare-undo-closes-the-hall](failing-spare-undo-closes-the-hall.md). A venue refuses a second hold, and its undo names only the seat.
The purchase's hold runs out while its undo fails, and the venue gives the seat to another customer. The undo then gets through, and releases that customer's seat.

## Cause

A purchase's only hold is undone at its expiry on purpose, since the venue may keep it for longer, and so refuse the next. That undo is resent until it is answered, and so is the undo of an aborted workflow's hold.
The undo of a spare hold stops at the hold's end. But the end of a hold that was made again counts from its answer, or from the commit if a decider was late, so that undo can be late by as much as those were.

## What was tried

The end of every spare hold was counted from its first request. That left holds which were much younger than they seemed, and a fault test failed, so it was taken out.
Nothing has been tried for the undo of a purchase's only hold, or of an aborted one. A fix must know whether an undo names one hold or a seat, and [no setting says that](spare-holds-run-out.md).
An undo that names the hold's own id is safe.

## Tests

`TestTheUndoOfAPurchasesOnlyHoldDoesNotReleaseANeighboursSeat` in `internal/txn` is expected to fail.
