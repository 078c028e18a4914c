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

## The attempt to break it

The fix had caused a new bug in Python, which was run: `raise group.exceptions[0] from group` makes a cycle, and the caller got a `RecursionError` in place of its own error. The search now visits each error once, and `test_an_error_that_is_raised_from_its_own_group_is_reported` shows it. In TypeScript an `AggregateError` that is the cause of its own member overflowed the stack too, which is fixed in the same way, with a test in `durable.test.ts`. Go was only read.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
