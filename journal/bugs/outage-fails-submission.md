# An outage behind a function failed a submitted workflow for good

## How it showed

The service behind a keyed reversible function was down for a tenth of a second. The function raised three times, and its submitted workflow failed for good.

## Cause

Three errors were taken for a bug, and the abort was not retryable.

## Fix

For a submitted workflow that abort is retryable, and counts as a lost attempt. The next attempt waits until the call has returned and been undone, so one outage costs one attempt. A call that still raises after `retry_for` is parked, and its workflow then waits for an operator.
A workflow that is run directly gets the error at once. From level 3 that is retryable, and is marked `raised`, so that the SDKs leave the retry to their caller. Their own would wait behind the call until its deadline, and hide a real bug's error.

## Tests

`TestOutageFailsSubmission` in `internal/lab/repro`, and `TestASubmissionIsParkedAfterFiveAbortsThatMayRecur`.

## Cost

A submitted workflow whose function has a bug waits, with that error as its reason, and no longer fails.

## The attempt to break it

Three variants were run, and each showed a bug. A direct run was still told not to retry, which is mended above and checked by `TestASubmissionOutlivesAnOutageThatKeepsAnothersCallOnItsResource`.
The others are [raising-read-fails-submission](raising-read-fails-submission.md) and [outage-parks-submission](outage-parks-submission.md).

## Who found it

The outside checker found it at 1ecd375.
