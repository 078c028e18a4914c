# no-canceller-aborts: without the canceller, another program's lock aborted a workflow

## How it showed

A tester of the PostgreSQL driver's fixes found it. The role had no connection to spare, or might not use `pg_cancel_backend` or `pg_stat_activity`.
A workflow on a locked row aborted after 2.8 s with a statement time-out, and held up the others for that long. `sluice tools check` found no mistake.

## Cause

The driver dropped the errors of the [canceller](caught-lock-timeout.md), and took the time-out that ended the wait for that of a slow intent.

## Fix

An attempt that runs out of time while the canceller is failing is `BUSY`, with the canceller's error as its reason. It waits outside the lane as for any lock, and has its long attempt once no probe finds the row locked.
`sluice tools check` tries the canceller's query, and the documents list its privileges. Only the driver changes, so the fix applies at every level.

## Tests

`TestALockAbortsNobodyWithoutTheCanceller`, in `internal/gateway/driver/pgdriver`.

## Cost

All of it applies only while the canceller fails. A locked row holds the lane for 250 ms, and a lock that no probe can see holds it as a slow statement does.
A statement that is too slow even for a long attempt keeps waiting for another, and does not abort.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. With no spare connection, or without either privilege, the workflow on the locked row committed once it was free, and one on another row at once. Nothing new was tried.
