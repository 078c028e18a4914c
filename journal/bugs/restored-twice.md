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

## The attempt to break it

Restores at five ages of a hold were run, and found [restored-hold-undone](restored-hold-undone.md). `TestWorkInFlightSurvivesTheSwitchAndRestores` in `internal/txn` plays random scripts with submissions, approvals, holds, intents and homes.
It switches from level 2, restores all groups and recovers a home at any moment, often several times, and restarts a twin from its checkpoint after every entry. 600 seeds found no panic, lost row or wrong count of undos, and no effect that a restored cluster sent by itself.

## Who found it

A developer found it, while fixing or attacking related code.
