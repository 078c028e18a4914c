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
