# manifest-error: a replica whose disk failed during a backup never exited

## How it showed

A write of Pebble's manifest failed while a backup was being sent. The replica stopped serving, but printed nothing and did not exit.

## Cause

Pebble keeps its mutex after such a failure. The export blocked while closing its iterator, and the server waited for every goroutine.

## Fix

A replica that has failed waits five seconds for its goroutines, whichever is stuck, and then returns the failure.

## Tests

`TestAReplicaThatIsSendingABackupStopsWhenItsDiskIsFull` in `internal/replica`.

## Cost

None.

## The attempt to break it

It was read, and not run with new cases. The wait had no limit if the replica was told to stop before its disk failed. It now ends after 20 s, with an error, which loses no more than a crash does
(`TestAReplicaThatWasToldToStopDoesNotWaitForEverForItsDisk`).

## Who found it

A reviewer of storage, homes and restores found it at 1ecd375.
