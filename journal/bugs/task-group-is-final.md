# A retryable error inside a `TaskGroup` failed a submission for good

## How it showed

A task raised a retryable error. `asyncio.TaskGroup` wrapped it in an exception group, and the submission failed for good.

## Cause

The SDK followed an error's cause, but did not look into a group. TypeScript's `AggregateError` had the same gap, and Go looked only at the first error of a join.

## Fix

A group of errors is retryable if any of its members is.

## Tests

`repro.TestTaskGroupIsFinal`, `client.TestAJoinedErrorIsRetryableIfAnyOfItsMembersIs`, and one test in `durable.test.ts`.

## Cost

A workflow that has both a passing and a final error is tried again, and fails once only the final one is left.
