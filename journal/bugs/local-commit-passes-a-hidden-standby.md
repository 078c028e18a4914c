# A local commit passed a synchronous standby

## How it showed

A participant had the synchronous standbys east and west. Its url listed east, and a third standby that streamed from east. West was paused, and a joint commit was still confirmed. A promotion of west would have lost it.

## Cause

A subordinate skips the server's wait if the driver asks every standby itself. It took that for so if the url listed as many standbys as the primary had. But a listed one may stream from another.

## Fix

A subordinate is local only if its primary has a single standby, through which all that a listed one receives has passed.
To subtract the standbys that listed ones feed is not enough, since two of them may stream from one that is not listed. A plain role cannot ask a standby whom it follows.

## Tests

`TestNoSubordinatePassesASynchronousStandbyThatACascadeHides`.

## Cost

A participant with several synchronous standbys waits twice for each of its two commits, as in 0.4.0.
