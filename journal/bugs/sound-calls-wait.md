# sound-calls-wait: a sound call waited behind other workflows' failing calls

## How it showed

A thousand reversible calls each got a 500 from a service that was up. A sound charge then waited up to 37 s before it was sent.

## Cause

The failures opened the circuit breaker, and the sound call competed with the bad ones for twenty probes a second.

## Fix

The first request of a read, or of a reversible call that its service deduplicates, passes the breaker. Retries still wait for it. So does a call with no key, which an
outage would otherwise leave in doubt, and so does a committed effect, for which no workflow waits.

## Tests

`TestAWorkflowsFirstRequestDoesNotQueueForAProbeUnlessItCannotBeRepeated` in `internal/gateway/relay`, and `TestSoundCallsWait` in `internal/lab/repro`.

## Cost

A service that is down gets the first request of each read and keyed call, which is at most its usual load. It used to get twenty a second from each gateway.

## The attempt to break it

It was read, and not run with new cases. Nothing that cannot be repeated passes the breaker, so no call is left in doubt by it. The added test was seen to fail with the fix taken out.

## Who found it

A reviewer of services that refuse or keep failing found it at 1ecd375.
