# forced-purchase-overtakes-its-holds-undo: a hold is undone after a purchase that an operator has forced has used it

**Closed by rule I28 of level 4:** after the commit, only `give-up` undoes a hold. `TestAPurchaseThatAnOperatorForcesIsNotFollowedByTheUndoOfItsHold` shows that. See [holds](../holds.md). The rest is as it stood at level 3.

## How it showed

A developer found it in 2 of 1,000 of the simulator's seeds with expiring holds, 7001713600112 and 7001713700176. Both also fail without that developer's changes.
In the first, the undo of a purchase's expired hold ended in doubt, no new hold could be had, and the purchase was parked. An operator retried both. The purchase was accepted with the old hold, and the undo arrived after it.
At a venue that accepts an expired hold, and whose undo also cancels a sale, the seat is then lost.

## Cause

A retry sends a purchase even without a good hold, and the request then names its last one. The orderer has taken that hold's undo over as an effect of its own, for which nobody waits.

## What was considered

The retry of such a purchase could be refused while the undo of its hold is owed. The orderer would have to find those undos by their purchase. That has not been tried.

## Tests

`TestAPurchaseThatAnOperatorForcesIsNotFollowedByTheUndoOfItsHold` in `internal/txn` is expected to fail.
