# After a restore a purchase went out on a hold that had been undone

## How it showed

A purchase waited behind a mail. After the backup, its hold was made again and the old one undone. The backup was restored before the old hold would have expired, and after `sluice resend` the purchase was sent with that hold.

## Cause

A restored cluster went by the backup's hold until its expiry. But since [hold-expires](hold-expires.md), a history undoes a hold after two thirds of its lifetime.

## Fix

A restore or a recovery has a hold count as expired if it is old enough for the lost history to have made it again. The purchase then gets a new hold before it is sent.

## Tests

`TestAfterARestoreAPurchaseIsNotSentWithAHoldThatTheLostHistoryHasUndone` in `internal/txn`. It restores at five ages of the hold, with a venue that gives one hold at a time and one that gives many. Two of the ten fail without the fix.

## Cost

If the lost history made the purchase, and its hold is in the last third of its lifetime at the restore, the service may refuse the new hold. The purchase is then parked in doubt, as it already was with a hold that had expired.

## The attempt to break it

A tester ran seven restores, one of them double, and each purchase used a live hold.

## Who found it

A developer found it, while fixing or attacking related code.
