# repair-commits-on-its-own-undo: a repaired workflow took its own cancelled order for an open one, and committed

**Closed** by [the rule for undo traces](../undo-traces.md). What follows is from before that.

This bug is open for a tool that does not declare its trace. For such a tool no fix is possible, as the table below shows.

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

**A tool may now declare `undo_leaves_trace`,** which supplies what the answers lack. That was built and kept (`txn/trace.go`). When the log compensates such a call, for any reason, it notes the workflow's id, and admits no later seal of that id.
The workflow ends with a final `SERVICE_FAILED`, which names the tool and says what to do. The rule looks at no answer, since even an accepted call may be the cancelled order given back. It goes by the id, so it covers a repair, a call that has yielded, a retry and a branch alike.
A decline with no opaque answers still passes, so that a workflow ends with its own reason although the check of that reason has undone the call.

The declaration does not protect a workflow with another id, which sees what the service really holds. To refuse those too, the log would have to keep every such resource for ever, and nobody could read a customer who once had an order cancelled.
The key is only for the configuration file. A hosted function can leave cancelled entries out itself.

**Keeping a read from beneath a replaced call** was considered and not built. In the table it only moves the function that looks first to the third row, where it gets "duplicate" and commits as wrongly as before. It would do nothing for a later attempt.

So nothing is left that Sluice could do by itself. It could only make every reversible tool state whether it leaves a trace, which would change no execution of a tool that is described wrongly.

## What the declaration costs

A tool without it pays nothing. With it, whatever undoes the call ends the workflow for good, even the death of its worker or a deadlock, and even if the next run would have been right. For a submitted workflow that is [an open bug](declared-trace-fails-a-submission-for-good.md).
The replicas keep a row for each such id for `outcome_memory`, or until the workflow ends, which counts towards `max_kept_mib`. That table and the mark on a pending call are new at level 3.

## The safe way

- Have the read leave cancelled orders out, or have the function look at the order's state.
- Do not take a refusal for "done already". Use `{@key}` as the order's number, which is new for each call that is made again. The undo must [take that number from `{@result}`](undo-by-key.md).
- Or make the tool `irreversible`, with `decides = true` if it can be refused. It is then never undone.
- If none of those is possible, declare `undo_leaves_trace`. After its error, start a workflow with another id and another order number.

## Tests

In `internal/gateway`, `TestNoRunCommitsOnTheTraceOfACallThatARepairHasUndone` is expected to fail. `TestARepairCommitsOnAnotherProgramsOrderThatLooksLikeATrace` checks that the two executions have the same requests and answers, and that the second commits.
`TestARepairCommitsWithItsOrderIfTheUndoLeavesNoTrace` shows the function on a service whose answers leave cancelled orders out.

For the declaration, `TestNoRepairCommitsOnADeclaredTrace`, `TestNoLaterAttemptCommitsOnADeclaredTrace` and `TestNoWorkflowCommitsOnADeclaredTraceThatWasLeftWhileItWaited` fail without the rule.

## The attempt to break it

A tester tried the declaration at 5b327330, with real processes: a repair, a retry, a commit that only read, a call that yielded during a wait for approval, a worker's death, an outage, declines, and restarts of all gateways and all replicas.
None committed on a trace, and the tester saw no change for a tool without the key. There were two findings. A call that [stood when the key was added](trace-declared-late-misses-a-standing-call.md) was not covered, which is fixed.
A worker's death or an outage [fails a submitted workflow for good](declared-trace-fails-a-submission-for-good.md), which is open.
