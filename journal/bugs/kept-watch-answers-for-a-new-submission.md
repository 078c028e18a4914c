# A caller was told the outcome of its id's earlier use

**Fixed,** before any release. A tester of [the rule for starting work](../starting-work.md) found it by reading.

## How it showed

With an `outcome_memory` of 2 s, a caller's wait ran out, and its workflow was cancelled. Five seconds later the id was submitted anew, with other input. A wait for that said at once that it had failed.

## Cause

A gateway keeps a Watch for 10 s after its request, and the next request took an outcome that had come meanwhile. That may be longer than the id is remembered.

## Fix

At first a request took over only a Watch that had no answer yet. That left an answer which was on its way for longer than `outcome_memory`, and a test showed it.
Now a kept Watch holds no answer at all. It only wakes the request, which logs a Watch of its own. So every answer was given between its request's start and end, whatever the timing.
That costs one more command for a workflow that outlasts its caller's first request, of 30 s.

## Test

`TestAKeptWatchDoesNotAnswerForTheNextUseOfItsID` and `TestALateAnswerToAKeptWatchIsNotForTheNextUseOfItsID`.
