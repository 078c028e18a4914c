# A large row broke backups, snapshots and recovery

## How it showed

While 24 large workflows awaited approval, `sluice backup` failed, an empty replica never caught up, and `sluice recover` said that the data was damaged.

## Cause

A checkpoint keeps 64 attempts under one key, a row was never split between chunks, and a chunk had to fit in one frame of 64 MiB.

## Fix

A chunk that is too large for a frame is sent as `link.Part` frames of 1 MiB, which the receiver joins. That covers any row, including a home's unfinished chunk. A replica of the last release is sent no such frame, since it would take it for damage.

## Tests

The three tests in `internal/node/backup_large_rows_test.go`.

## Cost

A new kind of frame. A backup that has such a row needs this release to restore it; the last release could not take one at all.

## The attempt to break it

The sending and joining of parts in snapshots and recoveries were read, and nothing was found. The three tests have the checks that they had. They are left out under the race detector, and `make test` still runs them, through `test-stalls`.

## Who found it

A reviewer of storage, homes and restores found it at 1ecd375.
