# A workflow that gave up after three tries of a read lost its own error

## How it showed

A tester found it, with real processes and no rival. A workflow tried a failing read three times, and then raised its own error. Each failure had a request id.
The workflow ran 25 times. Its caller then got an abort in place of that error, and a submitted workflow was parked, or failed with "could not be validated".

## Cause

The third attempt at [failed-read-is-not-validated](failed-read-is-not-validated.md#what-was-tried) made each try an answer, which the check of a decline repeats. Only the last answer may have other words in that check, so it never passed.

## Fix

That fix was undone before any release.

## Tests

In `internal/gateway`, `TestAWorkflowThatGivesUpAfterThreeFailedReadsEndsInOneRun` fails with that fix.

## Cost

The first bug is open again, and so is [buried-failure-outlives-a-yes](buried-failure-outlives-a-yes.md).

## The attempt to break it

A tester reran the finder's four cases. Each ends in one run with the error that it had at ac2fae30.
