# A workflow whose statement met a lock waited beyond `retry_timeout`

## How it showed

A tester suspected it from reading, and a test confirmed it. A workflow waits for another program's lock for up to `retry_timeout`. If a statement or a trigger met the lock, it asked again until its deadline, and kept its own locks and holds meanwhile.

## Cause

The limit applied to one watch of a record's row. A statement has no row to watch, and a trigger's lock is on another row, so each wait ended at once.

## Fix

The gateway adds up an attempt's waits after the verdicts that find one of its steps busy. Once those reach `retry_timeout`, the next such verdict aborts it with a retryable `SERVICE_FAILED`, as for a record.
At first that left out verdicts that name no step, as for a lock that a deferred constraint meets. Those now count too.
Only a verdict for the slow workflows' share of the lane does not, and it says so in a new field. That queue moves, so the deadline bounds it.

## Tests

`TestAWaitForALockThatCannotBeWatchedEndsAtTheRetryTimeout` and `TestOnlyAWaitForAShareOfTheLaneOutlastsTheRetryTimeout`.

## Cost

A workflow that would have got its lock later is now undone and tried again.

## The attempt to break it

With a retry_timeout of 3 s, one workflow and then twelve at once ran a statement on a row that another program had locked. They aborted with a retryable SERVICE_FAILED within 5.8 s and 7.0 s, none was applied, and the next one committed once the lock was gone.

A commit whose deferred foreign key met another program's lock for 10 s was aborted after 4.5 s, with a retry_timeout of 3 s. With a lock of 1.5 s it committed.

## Who found it

A developer found it, while fixing or attacking related code.
