# retry-after-a-cut-connection: an operator can still retry a request on which its service is at work

This bug is open.

## How it showed

A tester of recent fixes found it. A mail took 15 s of its 60 s time-out. Its connection was cut, or an ingress answered 502, and it was parked within a second.
The operator found no mail at the service and retried it, and two went out. A charge that was given up stood with no refund. The same goes for a call with a key that was on its way at a restore or a recovery.

## Cause

The fix of [retry-while-a-request-is-in-flight](retry-while-a-request-is-in-flight.md) marks a doubt only if the relay that sent the request was lost. A send under a key logs no deadline, so a restore knows of none.

## What was tried

Every request that ended with no answer was marked, which held in the finder's cases with a cut connection. But a service that has failed looks the same as one that works on behind a cut connection.
So `retry` and `give-up` were refused for a whole time-out after any error, and seven older tests failed that resolve such an effect at once. The outside check does that too. The change was taken out.

What is left to try is that change, with those tests and checks waiting for the time-out, and the service's time-out in the log's settings for a restore.
Meanwhile, let the service's `timeout` pass before you ask it what happened.

## Tests

`TestTheDoubtAboutARequestThatWasCutOffLastsUntilItsDeadline`, in `internal/gateway/relay`, is expected to fail.
