# Renaming a database stranded the commits in its lane

## How it showed

An operator gave the database of `runtime.records` a name while a commit was with it. The row and the charge stood, the mail never went, and the workflow stayed open with nothing parked.

## Cause

The check of a new configuration looked only at the outbox, where a lane's intents are not. The relay took a missing database for a passing failure.

## Fix

From level 3, a configuration that drops a service whose lane has intents is refused. If it is forced, or if the service gets another driver, the relay reports that the database is gone.
The lane then stops, and its intents are parked. That also frees a lane that an earlier release has stranded.

## Tests

`TestRenamingADatabaseDoesNotStrandItsIntents`, `TestForcedRenamingOfADatabaseParksItsIntents` and `TestALaneStopsIfItsDatabaseHasLeftTheConfiguration`.

## Cost

A database can be renamed without force only while no commit is waiting for it.

## The attempt to break it

`TestForcedRenamingOfADatabaseParksItsIntents` failed when the relay took a missing database for a passing failure, as it used to, and when the lane was not closed.
The port is stricter than the original: it demands the refusal and then a commit. Nothing was found.

## Who found it

A reviewer of the transactions found it at 1ecd375.
