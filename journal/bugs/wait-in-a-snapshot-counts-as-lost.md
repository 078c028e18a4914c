# wait-in-a-snapshot-counts-as-lost: an outage failed a workflow for good

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

A snapshot waited for a service that was down until its caller ran out of time, five times.

## Cause

Only an attempt with a grant was watched for stalls, and the caller had no call that waited.

## Fix

A snapshot that is stalled, or whose last read has met an outage, stalls its caller. [The design](../one-check-of-an-id.md) has the options.

## Test

`TestAnOutageThatOutlastsEachAttemptLosesNoneAndChargesTwice`.

## Cost

A workflow that catches such a failure and then hangs is excused for as long as the outage lasts.

**The attempt to break it,** by a model that had not written it. Its script passes. A snapshot's failure that its caller catches can hold that up: caught-snapshot-becomes-the-obstacle.
