# rate-limit-refuses-a-commit: a decider that only turned a workflow away was reported to have refused it

## How it showed

A tester of the core found it at 8371b97a. A deciding payment got only 429 for longer than `retry_for`, while other payments were answered.
Its submitted workflow failed for good with `REFUSED_AT_COMMIT`, although no service had said no. That breaks D14 and D40.

## Cause

A relay reports an effect that keeps failing, and has surely had no effect, as refused. For an effect that is owed, that parks it. For an intent, it was taken for the decider's verdict.

## Fix

From level 3 the relay adds a verdict that is retryable, both for a deciding call and for a store that decides. The attempt aborts with `SERVICE_FAILED`, and is tried again.

## Tests

`TestADecidingCallThatIsOnlyTurnedAwayIsNotRefusedForGood` in internal/gateway/relay.

## Cost

A submitted workflow whose decider turns away only its own request is retried until it is cancelled. Its last failure says why.

## The attempt to break it

A tester found no payment made twice, on real processes. A deciding payment whose answer was lost, and that then got only 429, was parked in doubt and not tried anew, also after both gateways were killed. One that got only 400 was parked too.

With only 429, each attempt makes and undoes the workflow's reversible calls again, and nothing is parked. With a `retry_for` of 4 s, a card was charged six times and refunded five times in about 50 s, and the workflow committed once the 429s ended.
At 8371b97a it was charged and refunded once, and failed. That loop is new, but D40 asks for it, and each turn takes a whole `retry_for`. A store that decides was not tried. The fix is better than its bug.
