# missing-file-stops-lane: one workflow's missing file stopped every commit on its database

## How it showed

A tester of the connectors found it. A statement read a foreign table whose CSV file had not arrived. No other workflow committed on that database until that one's deadline.

## Cause

An error of class 58, a full disk or a damaged file was taken to mean that the server could not write. The lane then failed the batch, and tried it again with the same intent at its head.

## Fix

No error in a step fails the batch unless it ends the session. The intent is `BUSY`, and waits outside the lane. If the server really cannot write, that verdict cannot be stored either, and the lane waits as before.
A file that is missing is a passing failure: after a second try the workflow aborts with a retryable `SERVICE_FAILED`, in the database's words. Only the driver changes, so the fix applies at every level.

## Tests

`TestAPassingFailureIsNoFinalRefusal`, in `internal/gateway/driver/pgdriver`, has the missing file. The check `fullDisk` used to expect that one statement which wrote to `/dev/full` stopped the lane.
It now expects that statement to wait while others pass, and the lane to wait, and to refuse nobody, when the `COMMIT` meets the full disk.

## Cost

Later workflows may commit before one that meets a full tablespace, as they do before one that meets a lock.

## The attempt to break it

The finder's script now holds. A statement that wrote to /dev/full waited outside the lane at one try a second, another workflow committed meanwhile, and an abort ended it. While it waited, "sluice why" said only that it waits for no resource. A really full data disk was not tried. The changed test fullDisk is as strict as before about a step that meets a full disk: it fails if the driver is changed to refuse that step. Its new half, about the COMMIT, does not prove that nobody is refused, because no refusal could be stored while every COMMIT fails, and a driver that was changed to refuse there still passed. To send one sound batch ten times, drop the trigger, and then expect that batch to be accepted catches that change, and passes on the real code.
