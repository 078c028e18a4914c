# An outage behind a function failed a submitted workflow for good

## How it showed

The service behind a keyed reversible function was down for a tenth of a second. The function raised three times, and its submitted workflow failed for good.

## Cause

Three errors were taken for a bug, and the abort was not retryable.

## Fix

For a submitted workflow that abort is retryable, and counts as a lost attempt. The next attempt waits until the call has returned and been undone, so an outage of any length costs one attempt.
A workflow that is run directly still gets the error at once, and its id may be run again. An automatic retry would wait behind the call until its deadline, and hide a real bug's error.

## Tests

`TestOutageFailsSubmission` in `internal/lab/repro`, and `TestASubmissionIsParkedAfterFiveAbortsThatMayRecur`.

## Cost

A submitted workflow whose function has a bug waits, with that error as its reason, and no longer fails.
