# overload-fails-a-pause: a passing overload failed a submitted workflow for good

## How it showed

A tester of the core found it. A token's large commits filled its room on a gateway. A submitted workflow then paused with a question of 6 kB, and failed with "it could not pause".

## Cause

The gateway refused the `Release` with a retryable `OVERLOADED`. The Python and TypeScript SDKs answered any error of a pause by failing the workflow. Go did so only for a final error.

## Fix

All three SDKs now send a release of any kind again after a retryable error, and fail the workflow only if a pause meets a final one.

The same run showed a large commit refused for its token's room, which aborts an attempt that has begun with a retryable error. That is not fixed:
a request that waits for room takes as much memory as one that is served. It belongs to [memory-share-aborts-begun-attempts](memory-share-aborts-begun-attempts.md).

## Tests

`test_a_pause_that_meets_an_overload_is_sent_again` in Python, and "a pause that meets an overload is sent again" in TypeScript.

## Cost

None.

## The attempt to break it

The finder's script was run again. The token was refused as overloaded, and the workflow still paused.
