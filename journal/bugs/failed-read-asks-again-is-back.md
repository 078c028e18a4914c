# A workflow that had caught a failed read was again asked about after every yes

## How it showed

A tester found it, by running the script of [failed-read-asks-for-ever](failed-read-asks-for-ever.md) again. A workflow caught a failed read, and had a step's result or a time stamp in an effect that needed approval.
If the error had a request id, or the workflow was submitted, it had not committed after 12 yeses.

## Cause

The third attempt at [failed-read-is-not-validated](failed-read-is-not-validated.md#what-was-tried) made the failed read again after each yes. The function then ran again, and gave other effects.

## Fix

That fix was undone before any release.

## Tests

In `internal/gateway`, `TestAFailureWithARequestIDCostsNoSecondYes` fails with that fix.

## Cost

The first bug is open again, and so is [buried-failure-outlives-a-yes](buried-failure-outlives-a-yes.md).

## The attempt to break it

A tester reran the finder's three cases. Each now needs one yes and sends one wire.
