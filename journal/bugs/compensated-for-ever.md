# A submitted workflow could charge and refund for ever

## How it showed

It was found by reading. A submitted workflow that makes a reversible call, and then always meets a retryable error, was started again every two seconds without limit, and was never parked.

## Cause

Only attempts that lost their worker or their time were counted.

## Fix

From level 3, a submission counts the attempts whose reversible calls had to be undone. After ten its pause grows to two minutes, and at thirty it is parked, and not failed.
A workflow whose attempts change nothing is still retried without limit. [docs/errors.md](../../docs/errors.md) has every ending.

## Tests

`TestASubmissionThatKeepsBeingCompensatedIsSlowedAndThenParked` and `TestASubmissionThatChangesNothingIsRetriedWithoutLimit` in `internal/txn`.

## Cost

An outage of over a quarter of an hour can park such workflows, which an operator must then retry. After a shorter one they may start up to two minutes late.
