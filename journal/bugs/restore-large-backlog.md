# A backup that owed over 4 GiB could not be restored

## How it showed

`sluice restore` panicked with `pebble: batch too large` on a backup that owed 75,000 mails of 60 kB.

## Cause

A restore changes every effect, and a checkpoint was always saved as one batch. `sluice recover`, a home's `RESTORED` and `sluice resend` change as much in one step.

## Fix

A checkpoint of over 1 GiB is saved in stages, and is still all or nothing (`internal/replica/store/stage.go`). That is in the store, so it covers all four. Marking effects lazily was not enough: a restore parks each effect whose turn has come, and a resend changes them all again.

A home also returned all that it parked as one unit, which the orderer kept in one row until it was whole. From level 3 it returns 8 MiB at a time.

Such a step still holds the whole backlog in memory.

## Tests

`TestALargeCheckpointIsNotSavedAsOneBatch` and `TestALargeCheckpointIsSavedAllOrNothing` in `internal/replica/store`. `TestABacklogThatARestoreParksIsReturnedInParts` in `internal/txn/home`. The original, `TestABackupWithABacklogOfOver4GiBIsRestored`, needs too much memory for CI, and runs with `-tags large`.

## Cost

A checkpoint of over 1 GiB is written twice. A replica that crashed in the middle of one must be restarted with this release, and [the previous one refuses it](staged-checkpoint-put-back.md).

## The attempt to break it

`TestALargeCheckpointIsAllOrNothingWheneverThePowerFails` cuts the power before every sync of a staged checkpoint, and again while each such crash is being mended. The store always had the old checkpoint or the new one. The original case, with its 4.5 GB, was run once and passed.

## Who found it

A reviewer of storage, homes and restores found it at 1ecd375.
