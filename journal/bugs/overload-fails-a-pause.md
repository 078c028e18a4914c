# overload-fails-a-pause: a passing overload failed a submitted workflow for good

## How it showed

A tester of the core found it. A token's large commits filled its room on a gateway. A submitted workflow then paused with a question of 6 kB, and failed with "it could not pause".

## Cause

The gateway refused the `Release` with a retryable `OVERLOADED`. The Python and TypeScript SDKs answered any error of a pause by failing the workflow. Go did so only for a final error.

## Fix

All three SDKs now send a release of any kind again after a retryable error, and fail the workflow only if a pause meets a final one.

## Tests

`test_a_pause_that_meets_an_overload_is_sent_again` in Python, and "a pause that meets an overload is sent again" in TypeScript.

## Cost

None.
