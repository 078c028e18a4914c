# caught-snapshot-becomes-the-obstacle: a workflow waited an hour for a service that it could do without

**Fixed.** A model that was asked to break [the fixes of ids and stages](../one-check-of-an-id.md) found it.

## How it showed

A workflow caught the failure of an optional snapshot, and then met an outage. After that outage it still aborted before its charge, on the optional service.

## Cause

A snapshot's failure was reported as its caller's stall, and neither the gateway nor the log took that back.

## Fix

The gateway forgets a failed snapshot at its caller's next call, and tells the log, which has the rule of [slow-read-hides-the-obstacle](slow-read-hides-the-obstacle.md).

## Test

`TestAReadThatARunHasGotPastIsNotItsObstacle`.

## Cost

One more command in the log after a failed snapshot.

**The attempt to break it,** by a model that had not written it. It held with a direct read after the caught snapshot, and broke with a second snapshot: second-snapshot-keeps-a-caught-obstacle.
