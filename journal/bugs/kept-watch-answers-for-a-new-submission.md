# A caller was told the outcome of its id's earlier use

**Fixed,** before any release. A tester of [the rule for starting work](../starting-work.md) found it by reading.

## How it showed

With an `outcome_memory` of 2 s, a caller's wait ran out, and its workflow was cancelled. Five seconds later the id was submitted anew, with other input. A wait for that said at once that it had failed.

## Cause

A gateway keeps a Watch for 10 s after its request, and the next request took an outcome that had come meanwhile. That may be longer than the id is remembered.

## Fix

A request takes over only a Watch that has no answer yet.

## Test

`TestAKeptWatchDoesNotAnswerForTheNextUseOfItsID`.
