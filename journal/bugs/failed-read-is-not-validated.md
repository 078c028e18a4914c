# A workflow committed on a read's failure that was no longer true

**Closed** by [the rule for failed reads](../failed-reads.md), which withdraws the commit after one. What follows is from before that.

This bug is open.

## How it showed

A developer saw it in the code, and confirmed it with a test. A read function raised because a customer had no order, and the workflow caught the error. Another workflow then opened an order, set a record and committed.
The first read that record, and committed too. No serial order gives both answers.

A tester showed that a workflow which gives up can likewise report a failure together with a later read, though another program ended the failure in between. A failure also [outlives a wait for approval](buried-failure-outlives-a-yes.md).

## Cause

Every failure is taken for an outage, which says nothing of any state, and is left out of the seal. But a function that raises, an MCP tool that reports an error, and an answer that cannot be used may all depend on what the service holds.

## What was tried

**The failed read was put in the seal.** If it was stale, or a person had said yes since, the run was repaired, and the service was not asked first.
A tester found the anomaly gone in workflows that read, write or give up, and over a killed gateway. The test of a failed load of a record was inconclusive.
But workflows that were right before now [asked for ever](failed-read-asks-for-ever.md) or [paid for a cancelled order](failed-read-repair-commits-without-its-order.md), with no fault and no rival,
and a workflow of 6 s on a busy resource took seven runs. That was worse than the bug, so the change was undone.

**The failed read was then treated as an answered one is.** The review asked the service again, and any second failure counted as no change. Beneath a later call the read was compared before and after the yes, and kept in the log for an adopted run.
With real processes, that mended this bug, the wait for approval, and most forms of the two regressions. It was not kept, because these still went wrong, and are right without it:

- If one caught failure had really ended, the repair made every other failed read again too, and undid the calls on top of it. The workflow then committed a payment for its cancelled order. A read that returns "none" is reused by the repair, and its order stands.
- A submitted workflow that had caught a failure was now run again after each yes. If the error had a request id and the effect quoted a step, or if the effect had a time stamp, the person was asked again each time.

**The failure was then made the read's result, and went the way of a refusal,** words included. A repair reused it, an adopted run got it in its first words, and a second try within a run was another read.
A tester found the bug mended for commits and declines, also over a gateway's death, and a repair no longer cancelled the order on top of a failure. But workflows that were right before now went wrong, some with no fault and no rival:

- One passing error just after a yes, or a request id in a caught error, [cancelled an approved order](compared-failure-cancels-an-approved-order.md), which the workflow then paid for.
- A workflow that tried a read three times and gave up [lost its own error](retried-read-loses-the-workflows-error.md), or was parked.
- A person was [asked again after every yes](failed-read-asks-again-is-back.md).

That was worse than the bug, so this change was undone too. A service chooses the words of a refusal, but a failure is whatever an exception says, so it may differ each time, and may be an outage.
Comparing the words takes those for changes. Ignoring the words takes "no order" and "no connection" for the same answer. A further attempt needs the read itself to say which of its failures are facts, and a refusal already says that.

## The safe way

Have the read return "none" as a value, or refuse. Both are answers, and are validated. Do not take a caught failure for a fact about the service.

## Tests

In `internal/gateway`, `TestAReadThatFailedIsValidated` is expected to fail. The passing tests beside it say what a fix must keep.
