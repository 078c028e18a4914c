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
