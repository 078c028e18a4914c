# wedged-worker: a call went to one wedged worker for ever

## How it showed

A keyed function hung in one worker, which still sent its heartbeats. The call was given to it 19 times, and never to a healthy worker on another gateway.

## Cause

The outbox always chose the gateway with the most free slots, and a gateway the worker with the most. A run that hangs takes only one slot however often it is repeated,
so neither choice changed.

## Fix

From protocol level 3 a hosted job that is handed back goes to the next gateway with a free slot. Within a gateway, a call that is run again goes to the worker in which
it has hung least often.

## Tests

`TestACallThatHangsInOneGatewaysWorkerGoesToAnother` in `client/clienttest`, `TestAHostedJobThatIsHandedBackGoesRoundTheGateways` in `internal/txn/outbox`, and
`TestACallThatHasHungInOneWorkerGoesToAnotherWithFewerSlots` in `internal/gateway/driver/workerdriver`.

## Cost

A change of rule, behind level 3.

## The attempt to break it

A reversible call still went to the wedged worker until its workflow's deadline, because its own gateway runs it and the outbox does not choose (`TestAReversibleCallThatHangsInOneGatewaysWorkerGoesToAnother`).
Every other resend of a call that hangs in all of a gateway's workers is now forwarded to another gateway. Both added tests were seen to fail with the fix taken out.

That second fix was read, and its test run under `-race`. A call falls back to a local worker only if it was never forwarded, so one send cannot run in both places.

A read has no key to be known by, so each attempt's read went to the wedged worker again. A function's reads now avoid a worker in which one has timed out, for a minute or until it answers,
and are forwarded if all of a gateway's workers are avoided. The read that hangs still fails, retryably.
`TestAReadThatHangsInOneGatewaysWorkerGoesToAnother` and `TestReadsAvoidAWorkerInWhichOneHasHungUntilItAnswers` show it.

## Who found it

A reviewer of delivery found it at 1ecd375.
