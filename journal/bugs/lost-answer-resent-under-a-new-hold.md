# A purchase whose one answer was lost was resent under a new hold

## How it showed

A purchase with a hold of 30 s was made at 18 s, and its answer was lost. The request timed out at 22 s. Sluice made a second hold, and resent the purchase under its old key with that hold in its body.
A service that compares bodies refused the resend, so the purchase was parked in doubt. With either kind of service the second hold was left to run out. A tester of holds found it.

## Cause

[An earlier fix](breaker-keeps-a-hold-from-renewal.md) had a relay hand back a purchase whose renewal was due at its first failure, in place of the retry that would have settled it.

## Fix

Such a purchase keeps the retry that goes at once. It keeps the next one too, if its hold outlasts that pause and another `timeout` (`retriesWithItsHold` in `internal/gateway/relay/hold.go`).
It is still handed back in place of a wait for a probe. A purchase that goes unanswered for longer than that gets a new hold, and can be parked in doubt, as before.

## Tests

`TestAPurchaseThatIsWantedBackIsRetriedWhileThatLeavesTimeForItsRenewal` in the relay.

## Cost

If a purchase's service hangs, its renewal may be late by two of that service's `timeout`, and not one. So the `timeout` should be well under a sixth of the hold's lifetime.

## The attempt to break it

Lost 2% of the answers and failed 2% of the requests for about 950 purchases with holds of 6 s, while nodes were killed and paused. None was made twice and no used hold was undone; one was parked in doubt after its hold had expired.
