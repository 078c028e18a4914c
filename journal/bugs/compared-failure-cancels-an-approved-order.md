# A passing error after a yes cancelled the approved order, and the workflow paid for it

## How it showed

A tester found it, with real processes. A workflow caught a read's error that there was no order, opened one, and asked for approval of a payment. The read's repeat after the yes met one connection error, or its error had another request id.
The order was cancelled. On a service that still lists a cancelled order, the next run found it, and [committed the payment](repair-commits-on-its-own-undo.md). On others, with the request id, the person was asked 20 times in vain.

## Cause

The third attempt at [failed-read-is-not-validated](failed-read-is-not-validated.md#what-was-tried) made a failure a read's result, and compared it by its words. So another failure counted as a change, and the calls on top of the read were undone.
In a submitted workflow that also happened to a read that had succeeded at first, since the worker that adopts a run does not have its first result.

## Fix

That fix was undone before any release.

## Tests

In `internal/gateway`, `TestAnotherFailureAfterAYesCostsNoOrder` and `TestAnAdoptedRunKeepsItsOrderIfTheReadBeneathItRaises` fail with that fix.

## Cost

The first bug is open again, and so is [buried-failure-outlives-a-yes](buried-failure-outlives-a-yes.md).

## The attempt to break it

A tester checked that the undo's code is the exact inverse of the change, and reran five of the finder's cases. Each asks once and keeps its order. A line of the changelog still had the undone promise, and has since been removed.
