# A renewal that its purchase could not use still replaced a good hold

## How it showed

A tester of recent fixes found it, with real processes. A renewal's id had a slash, which the purchase's path cannot take. Or it had no id, and another tool with the same hold needed none. The good hold was undone, and the purchase was parked unsent.

## Cause

The fix of [renewal-without-an-id](renewal-without-an-id.md) asked whether any tool could use the answer, and did not render the request.

## Fix

A renewal's job carries its purchase's payload, and the relay makes the same check as for a workflow's own hold.

## Tests

`TestARenewalWhoseAnswerLacksItsIDGivesThePurchaseNoHold` has both cases.

## Cost

A job has a new field. An unusable hold is left to expire.

## The attempt to break it

The finder's cases of an id with a slash, and of a hold that two tools share, passed with and without a home. The purchase used the good hold, and nothing was parked.
