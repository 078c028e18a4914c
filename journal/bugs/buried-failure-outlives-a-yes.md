# A read's failure was kept over a wait for approval

**Closed** by [the rule for failed reads](../failed-reads.md), which withdraws the commit after one. What follows is from before that.

This bug is open.

## How it showed

A tester found it, with real processes. A workflow looked for an order, caught the error that there was none, opened one, and asked for approval of a payment.
Another program opened an order for that customer while the person thought. The workflow committed after the yes, and there were two orders.

## Cause

After a yes, only the reads that were answered are made again or compared. A read that failed is [taken for an outage](failed-read-is-not-validated.md), whether or not one of the run's calls lies on it.

## What was tried

The failed read was compared before and after the yes, as an answered read is. That mended this case, but led another workflow to commit a payment for a cancelled order, so it was not kept.

A later attempt, the third at the other bug, treated the failure as a refusal, words included. A tester found the other program's order noticed, in plain and submitted workflows. But one passing error of the repeated read, or a request id in the failure,
then [cancelled an approved order](compared-failure-cancels-an-approved-order.md) that was right. With the request id, a workflow took 20 yeses and 25 cancelled orders, and did not commit. So that was undone too.
[The other entry](failed-read-is-not-validated.md#what-was-tried) has the details.

## The safe way

Have the read return "none" as a value, or refuse. Sluice then notices the other order, cancels its own, and asks again.

## Tests

In `internal/gateway`, `TestAFailureThatEndsWhileAPersonThinksIsNoticed` is expected to fail.
