# late-outage: an outage that is met late parks a submitted workflow

**Open.** It is what remains of [outage-parks-submission](outage-parks-submission.md). Nothing is lost: the workflow is parked visibly, and an operator can retry it.

## How it showed

A submitted workflow used four fifths of its time-out, and then called a service that was down. Each attempt ended at its deadline, and the fifth parked it.

## Cause

A call counts as stalled only once it has taken a quarter of its attempt's time-out. The deadline comes first, so the attempt is taken for one that hangs.

## Fix

None has been built. A shorter threshold would only narrow the gap, and would excuse a function that makes calls in an endless loop. A gateway could report a stall as soon as a service has failed a request.
Until then, give the workflow a time-out of which it needs well under three quarters.

## Tests

`TestASubmissionOutlivesAnOutageThatItMeetsLate` in `internal/node`, which is expected to fail.

## Cost

None.
