# A workflow committed on a read's failure that was no longer true

## How it showed

A developer saw it in the code, and confirmed it with a test. A read function raised because a customer had no order, and the workflow caught the error. Another workflow then opened an order, set a record and committed.
The first read that record, and committed too. No serial order gives both answers.

## Cause

Every failure was taken for an outage, which says nothing of any state, and was left out of the seal. But a function that raises, an MCP tool that reports an error, and an answer that cannot be used may all depend on what the service holds.

## Fix

From protocol level 3, an opaque read whose service answers with a failure is in the seal, and the log validates it as it does any other (I10). If it is stale, the run is repaired, and the next run asks again.
So it is after a person's yes, unless one of the run's reversible calls lies on the read. The failure is never reused as an answer, and a read that got no answer is still not validated.

## Tests

`TestAReadThatFailedIsValidated`, `TestAReadThatFailedIsMadeAgainAfterAYes` and `TestAFailureThatStillHoldsCostsNoRepair`.

## Cost

Such a workflow is repaired if another has changed the read's resources, and once after a yes, even if the read would fail again. Its failed answer now has a receipt.

A failure is validated only against other workflows when a run declines, or when one of its calls lies on the read over a wait for approval. A failed load of a record is still taken for an outage.
