# staged-checkpoint-put-back: the previous release could start from half of a checkpoint

## How it showed

It was found by reading, in an audit of what this release does at level 2. It needs a crash while a checkpoint of over 1 GiB is being applied, and then the previous release in that replica's place.

## Cause

The fix of [restore-large-backlog](restore-large-backlog.md) applies such a checkpoint in parts, at every level, and kept the old position until the last. The previous release would take that mix of rows for the old checkpoint, and apply entries twice.
If no part had been applied yet it would run well, but this release would later apply the stale parts over its newer rows.

## Fix

The batch that commits the parts also makes the position unreadable, until all are applied. The previous release then refuses to open the store, and this one finishes the checkpoint.

## Tests

`TestAStagedCheckpointHasNoPositionUntilItIsApplied` in `internal/replica/store`. It uses the function with which both releases read the position.
`TestALargeCheckpointIsSavedAllOrNothing` now writes the marker in a step of its own, and has the same three crashes and expectations.

## Cost

After such a crash, a replica must be started once with this release, or with an empty directory, before it is put back.

## The audit of level 2

Logs at level 2 were replayed through the state machines of commit 1ecd375 and of this release, and the rows and replies were compared after each entry. The harness was not kept.
They came from 500 simulated seeds of each release, and from about 1,400 machines in the tests of `internal/txn` and `internal/node`.

Replies differ on purpose in the time of day, the level that a join is told, and the text that is left out when only a configuration's version is asked for. Otherwise the releases
differed only in [adopted-intent](adopted-intent.md), where the previous one panics. Gateways send four new fields at level 2 (`lists_dropped`, `dropped`, `may_recur` and `shares_with_opposites`), which decide nothing there, and leave the same rows in both releases.

Another 1,141 seeds began at level 2, with the switch set for their first four seconds. None failed.

## The attempt to break it

Only the change to `TestALargeCheckpointIsSavedAllOrNothing` was read. It is as strict: each of its three crashes leaves what the new code would leave at that point, and must recover to the same rows and position as before.

The power was then cut before every sync of a staged checkpoint, and again while each such crash was being mended (`TestALargeCheckpointIsAllOrNothingWheneverThePowerFails`). The store always had the old checkpoint or the new one. The previous release was not run on those disks.

## Who found it

A developer found it, while fixing or attacking related code.
