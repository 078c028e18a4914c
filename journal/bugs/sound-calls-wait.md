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

That script failed in two of three runs of `make test`, and the fault was its own. Its services shared one Python process with its 6,000 callers, and could not accept connections in time.
In six watched runs their queue was full for up to ten seconds, with up to 2,500 connections waiting for the kernel to try again. So chance decided whether the first sound charge or its control got through sooner.
The services now have a process of their own. The calls, their timing and the limit are the same. The sound charges now take under a second, and took 4 to 36 s with the fix taken out.

## Cost

A service that is down gets the first request of each read and keyed call, which is at most its usual load. It used to get twenty a second from each gateway.

## The attempt to break it

It was read, and not run with new cases. Nothing that cannot be repeated passes the breaker, so no call is left in doubt by it. The added test was seen to fail with the fix taken out.

## Who found it

A reviewer of services that refuse or keep failing found it at 1ecd375.
