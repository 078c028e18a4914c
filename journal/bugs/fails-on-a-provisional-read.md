# fails-on-a-provisional-read: a submitted workflow failed for good on a read from before an outage

## How it showed

A tester of recent fixes found it. The old value of a read made the run's result too large, though the service's value had been corrected since.

## Cause

The fix of [charged-on-each-pass](charged-on-each-pass.md) has such a read made anew in the review, and the result is refused before that.

## Fix

An error that comes before the review is retryable if the run has a provisional read, so the workflow starts afresh. At first that missed a run which had moved to another stream since the read. Its test showed that on a starved machine, in 5 runs of 42.

## Tests

`TestNoRunEndsOnAReadFromBeforeAnOutage` in `internal/node`.

## Cost

One more attempt.
