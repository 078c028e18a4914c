# old-sdk-loses-its-child: an order was charged twice and delivered once

**Fixed.** A model that was asked to break [the fixes of ids and stages](../one-check-of-an-id.md) found it.

## How it showed

Under the SDK of 0.3.0, an id ran again after `outcome_memory` while its first child still slept. It committed, and its child was dropped. 0.3.0 aborted that run.

## Cause

That SDK does not say which ids it has derived. So the child counted as chosen, and as a repeat.

## Fix

The gateway marks such a worker's children `may_be_derived` by their spelling. Those are looked up as chosen ids are, and must be new as derived ones must.
To call them derived would have brought back [hex-id-runs-twice-with-a-home](hex-id-runs-twice-with-a-home.md).

## Test

`TestOnlyAWorkerOfLevel4IsSpokenFor`, and the script `child_that_may_be_derived_must_be_new`.

## Cost

Under that SDK, a parent that repeats a chosen id of that spelling aborts, as in 0.3.0.

**The attempt to break it,** by a model that had not written it. Ids committed under 0.3.0 with a home, and ran again after the upgrade and outcome_memory, with each SDK. Both were parked, and ordered nothing twice.
