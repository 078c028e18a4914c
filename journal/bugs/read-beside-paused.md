# One read beside many paused workflows stopped all replicas

## How it showed

30,000 paused workflows each held a seat, and another listed the seats. Every workflow in the cluster waited for 8 s.

## Cause

A wait names its oldest holder. That holder yielded, which woke the reader, which looked through all the locks again. An exclusive entry, an entry under a ceiling and a debit on a dry account did the same.

## Fix

From level 3 a blocker can list all its holders, and those that wait for a person yield after one search, oldest first. At most 1,024 yield in one entry, and each sweep of the log goes on with the rest.
The limit on idling leaves them alone meanwhile. The longest wait in the first case is now about 20 ms.

## Tests

`TestOneReadBesideManyPausedWorkflowsDoesNotStopTheCluster`. `TestOneEntryMakesOnlySoManyPausedWorkflowsYield` and `TestPausedWorkflowsYieldAfterOneSearch` count the work.
The first of the three measures time, which the race detector makes seventy times as long, so it is built only without that.

## Cost

The reader waits 100 ms for each 1,024 paused workflows in its way, beside the time that their undos take.

## The attempt to break it

The fix was only read, and nothing was found. The mutant `paused-attempt-does-not-yield` is caught. The timed test is unchanged, and `make test` runs it without the race detector in `test-stalls`, so it is as strict.

## Who found it

A reviewer of submitted workflows found it at 1ecd375.
