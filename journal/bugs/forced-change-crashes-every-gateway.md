# forced-change-crashes-every-gateway: a forced change during an outage made the gateways panic

## How it showed

A tester of the core found it, with real processes. A service answered 503, and an operator changed its tool with `--park-unroutable`. Each effect that was waiting to be resent ended the gateway that it was given to.

## Cause

It was a regression from bd52a26c. An effect in doubt waits out its service's time-out before it is parked. But a job whose terms have changed ends before its service is looked up, and `dateDoubt` read the time-out through a nil pointer.

## Fix

Such an effect is parked at once. Its doubt still says until when a request may be running, so an operator's retry is refused until then.

## Tests

`TestAnEffectWhoseTermsChangeWhileItsRequestMayBeRunningIsParked` in internal/gateway/relay.

## Cost

None.

## The attempt to break it

A tester attacked the fix. The finder's script now parks all 30 effects, and no gateway dies.
