# A hold was undone again after a restore

## How it showed

An operator gave up parked purchases while a cluster with a home was being backed up, and each hold was undone once. The backup was restored, and the cluster at once undid one or two of those holds again, under new keys.
Without a home, the same happened when the operator gave up a purchase again that the lost history had given up.

The search for other undos with new keys found one more case. The lost history made a hold again and undid the first. After the restore an operator retried the purchase, and its renewal undid the first hold again.

## Cause

A restore doubts the effects that it finds. The undo of a hold is made later, when its purchase is given up or its hold is made again, so it was sent as new work.
An operator's retry also cleared the only sign that had kept a renewal from undoing an inherited hold.

## Fix

From level 3, the orderer keeps the position at which it last heard of a restore or a recovery. If it hears that an earlier purchase has been given up, it parks the hold's undo in doubt, and `sluice resend` does not let that go.
Level 2 keeps no such position. So if the orderer has ever been restored, the switch to level 3 counts as one.

A restore also marks each hold that can expire, and no renewal undoes a marked hold. The mark goes when the purchase gets a new hold.

The other places that make an effect or change a key were read. The undos of open attempts and the effects for intents are made before the restore doubts them. An account's undo is made again only after a refusal, and an inherited effect's refusal counts as doubt.
Deferred writes are parked for good, and a retry that is still in a home's feed gets the key that the lost history gave it.

## Tests

`TestAHoldThatALostHistoryMayHaveUndoneIsNotUndoneAgainByAGiveUp` and `TestARetryAfterARestoreDoesNotUndoAHoldAgain` fail without the fix. `TestTheHoldOfAPurchaseThatNoHistoryHasLostIsUndoneAtOnce` shows that other holds are undone as before.

## Cost

An operator who gives up a purchase from before a loss must resolve its undo too, even if the loss was another home's. An inherited hold whose purchase is retried is left to expire. Two stored rows gain a field.

## Who found it

A tester of operations found the give-up at 31b9ab33, and a developer found the retry.

## The attempt to break it

Both cases of the finder's script pass. With and without a home, the undo of an old purchase's hold stayed parked through a resend and a kill of all processes, a retry released it once, a give-up sent nothing, and the holds of new purchases were undone at once. Renewals and the recovery of a home were not tried.
