# After a restore a workflow committed on an old value

## How it showed

A record that had another below it kept the backup's value. And a worker's receipt for a load from the lost history was still believed.

## Cause

`DistrustAll` left unused rows to the cache, which takes no row that has children. `Recover` did not raise the horizon.

## Fix

A restore forgets every known record that is not in use, and raises the horizon to the restored position (I8). It runs on one stopped replica, whose result the others copy, so it needs no level.

## Tests

`TestARestoreForgetsARecordThatHasAnotherBelowIt` in `internal/txn`. `TestARestoredClusterReadsARecordWithAnotherBelowItFromItsService` and `TestAReceiptFromALostHistoryIsNotBelievedAfterARestore` in `internal/node`.

## Cost

None.

## The attempt to break it

Records that are in use, unused, or only in the cache at a restore were read. `TestWorkInFlightSurvivesTheSwitchAndRestores` restores at random moments and leaves no row behind, but does not check what is read afterwards.
`TestAPausedSubmissionIsChargedOnceAcrossARestoreOrARecovery` in `internal/node` runs a workflow that has read a balance, charged and paused through a backup and through a recovery. It is parked, waits for its refund, and is charged once. Nothing was found.

## Who found it

A reviewer of storage, homes and restores found it at 1ecd375.
