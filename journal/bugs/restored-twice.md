# After a second restore a purchase went out on an expired hold

## How it showed

A backup was restored, and a waiting purchase's hold was made again. The same backup was restored once more. The service answered the next renewal with that hold, which had expired, and the purchase was sent with it.

## Cause

Each restore moved the renewals' keys on by the same number.

## Fix

The number depends on the time of the restore.

## Tests

`TestTwoRestoresOfOneBackupAskForHoldsUnderDifferentKeys` in `internal/txn`.

## Cost

None.
