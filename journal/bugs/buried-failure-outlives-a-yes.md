# A read's failure was kept over a wait for approval

## How it showed

A tester found it, with real processes. A workflow looked for an order, caught the error that there was none, opened one, and asked for approval of a payment.
Another program opened an order for that customer while the person thought. The workflow committed after the yes, and there were two orders.

## Cause

After a yes, only the reads that were answered were made again or compared. A read that failed was [taken for an outage](failed-read-is-not-validated.md), whether or not one of the run's calls lay on it.

## What was tried

The failed read was compared before and after the yes, as an answered read is. That mended this case, but led another workflow to commit a payment for a cancelled order, so it was not kept.
[The other entry](failed-read-is-not-validated.md#what-was-tried) has the details.

## Fix

A failure that a service gives in answer to a read [goes the way of a refusal](failed-read-is-not-validated.md#fix). It is made again after a wait, or compared if a call lies on it.

## Tests

In `internal/gateway`, `TestAFailureThatEndsWhileAPersonThinksIsNoticed` and `TestAnAdoptedRunIsGivenTheFailureBeneathItsOrderUnlessThatHasChanged`.

## Cost

See [the other entry](failed-read-is-not-validated.md#cost).
