# repair-commits-on-its-own-undo: a repaired workflow took its own cancelled order for an open one, and committed

This bug is open.

## How it showed

A tester of the core found it, with no fault, no decline and no other program. A function read a price, opened an order unless it existed, and sent a mail. Another workflow changed the price.
The next run's call replaced the first order, which was cancelled. The service still lists a cancelled order, or still refuses its number. So the function concluded "ordered already", and the workflow committed and mailed with no open order.
The same happened once when a paused workflow's call was undone to let a reader pass.

## Cause

Sluice takes an undo for a true compensation, after which the service answers as if the call had never been made. This service's undo leaves a trace, and the function takes the trace for the order.
[The guard](decline-commits-past-the-guard.md) against that applies only once a run has declined.

## What was tried

The guard was applied to every repair, by noting the calls that stand at each seal. That stops both wrong commits. But it fails ordinary repairs for good on services that keep no trace, as in
`TestFunctionsWithFreshIDsEndSoonAfterOneStaleRead` and `TestARepairEndsThoughARefusalShowsTheFeeBeforeAnySeal`. So the code is as it was.
The error cannot be retryable either, since the next attempt would meet the same trace and know nothing of it.

No rule that goes by the answers can do both, because these two executions look the same:

| Sluice sends | a service that keeps a trace | a service that keeps none |
| --- | --- | --- |
| open the order at price 1 | accepted | accepted |
| cancel it | done | done, and then another program opens that order |
| open the order at price 2 | "duplicate" | "duplicate" |
| look for the order, if the function does | found, though it is cancelled | found, and it is open |
| so "ordered already" is | wrong | right |

The second is every repair that loses its seat, or finds that its new quantity is sold out. A guard within one attempt would also be incomplete, since an abort leaves the same trace for the next attempt and for every other workflow.

Two things are left to try. A tool could declare that its undo leaves a trace, so that its workflow fails for good where a call would be undone. And a repair could keep a read from beneath a replaced call, if only its own undo has changed that resource.
That would mend the function that looks first, on a service that takes the number again, but needs the log to tell an attempt's own undos from all other changes.

## The safe way

- Have the read leave cancelled orders out, or have the function look at the order's state.
- Do not take a refusal for "done already". Use `{@key}` as the order's number, which is new for each call that is made again.
- Or make the tool `irreversible`, with `decides = true` if it can be refused. It is then never undone.

## Tests

In `internal/gateway`, `TestNoRunCommitsOnTheTraceOfACallThatARepairHasUndone` is expected to fail. `TestARepairCommitsOnAnotherProgramsOrderThatLooksLikeATrace` checks that the two executions have the same requests and answers, and that the second commits.
`TestARepairCommitsWithItsOrderIfTheUndoLeavesNoTrace` shows the function on a service whose answers leave cancelled orders out.
