# decline-guard-fails-a-rightful-run: a workflow failed for good though its price had really dropped

**Closed** by [the rule for declines](../declines.md), which asks no opaque service again. What follows is from before that.

This bug is open.

## How it showed

A tester of recent fixes found it. A function read a price, added a line, read its total and raised. The price dropped, the next run added another line and read another total, and was refused its commit. So was a run that met the same refusal as the first.

Another tester found a third form, which is the cost of [decline-guard-same-prefix](decline-guard-same-prefix.md). A function read the stock, reserved an item and raised "your card has expired". Another program took the last item,
so the next run reserved nothing and raised the same, true error. Its caller got `SERVICE_FAILED`, which quotes that error.

The [outside check](../outside-check.md) has met the first form once, in `wild_waits` with seed 2990826398. It met the same error in `wild_database` with seed 535162, where the form was not established.

## Cause

The second form of [the guard](decline-commits-past-the-guard.md) took every new answer and every refusal on those resources for a trace.

## What was tried

A refusal that the first run had no longer counts. A run was also let through if it had made as many calls of the tool before its first new answer. That was undone, since it [gave wrong commits](decline-guard-passes-a-replaced-call.md).
A total that is new because the line is new, and a count that is new because it includes the cancelled order, look the same to the gateway.

A tester then found that even an answer with its old value counts as new, if it lies on a call with other arguments, as between two lines at a new price.
What is left to try is to compare such an answer by the number of calls beneath it. Meanwhile, run the workflow again, or have it return its reason as a result.

## Tests

`TestARepairedDeclineMayCommitOnWhatItReadsAfterItsNewCall` and `TestARepairedDeclineWithFewerCallsEndsWithItsOwnError`, in `internal/gateway`, are expected to fail.

## The attempt to break it

Tried calls that pass for a replacement. An older call of the same tool does so after a second check (decline-guard-counts-an-older-call), and a run that has replaced its call commits on a count that includes the cancelled one (decline-guard-passes-a-replaced-call).
