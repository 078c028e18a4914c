# retry-after-a-cut-connection: an operator could still retry a request on which its service was at work

## How it showed

A tester of recent fixes found it. A mail took 15 s of its 60 s time-out. Its connection was cut, or an ingress answered 502, and it was parked within a second.
The operator found no mail at the service and retried it, and two went out. A charge that was given up stood with no refund. The same goes for a call with a key that was on its way at a restore or a recovery.

## Cause

The fix of [retry-while-a-request-is-in-flight](retry-while-a-request-is-in-flight.md) marked a doubt only if the relay that sent the request was lost. A send under a key logs no deadline, so a restore knew of none.

## What was tried

Every request that ended with no answer was marked, which held in the finder's cases with a cut connection. But a service that has failed looks the same as one that works on behind a cut connection.
So `retry` and `give-up` were refused for a whole time-out after any error, and seven older tests failed that resolve such an effect at once. The outside check does that too. The change was taken out.

To accept an early `retry` and send it later would fix nothing. The operator looked at 1 s, the first mail goes out at 15 s, and a second at 60 s is still a second. A `give-up` rests on the same look.
It is the look that must come after the time-out.

## Fix

From protocol level 3, in `internal/gateway/relay/running.go` and `runningUntil` in `internal/txn/delivery.go`:

- Every doubt says until when a request may be running, whichever relay sent it and however it ended. The log refuses `retry` and `give-up` until then. That replaces the mark, and the send that was logged only for its deadline.
- A relay hands such a job back until that time, and the next relay only reports the doubt. So whoever finds the effect in the list looks late enough, and can resolve it at once. Meanwhile it takes none of its service's `concurrency`.
  If the `timeout` is longer than 10 s, the effect is listed after 10 s, and the refusal covers the rest.
  A function's call, a purchase whose hold expires, a call that a workflow waits for, and one whose relay was lost are still parked at once.
- After a restore or a recovery, the refusal lasts for the service's `timeout` and one `relay_lease`. After an operator has stopped a call's resends, it lasts for the `timeout`.
  The gateway sends the time-outs with the operator's command, since settings from before an upgrade would not have them.

Sluice cannot know when an operator looked. For an effect that is parked before its time-out ends, a look before the time-out and a `retry` after it is still the operator's mistake.

## Tests

The tests in `internal/gateway/relay/running_test.go`, and `TestNoEffectIsRetriedOrGivenUpWithinATimeoutOfARestore` in `internal/txn`.
`TestARetryAfterA502` in `internal/lab/repro` plays the finder's case with real processes.
The first form of the fix hid such an effect for a whole `timeout`, however long, and four tests in `internal/lab/stub` were given a shorter one. Three of them were right, and [have their timing back](../changed-tests.md#the-tests-that-wait-for-a-mail-to-be-parked-in-doubt).
Four tests in `internal/node` retried or gave up an effect just after a restore or a recovery, and now wait until that is accepted.

## Cost

An effect in doubt is listed up to 10 s later. It cannot be retried or given up for up to one `timeout`, as if its request had hung, and what follows it waits for that long too. After a restore an operator waits for as long. There are five new fields, behind level 3.

## The attempt to break it

This was before the wait was limited to 10 s. A tester had an operator look and resolve as soon as a call was listed, after a 502 or a cut connection, with and without a key, while the service worked on for 6 s of its 8 s time-out.
Each effect was made once, also with an added home, a killed gateway, a restart of every process, and a restore. The earlier build made each twice in the plain case.
Over MCP that held too, except [after a JSON-RPC error in a 200](retry-after-an-mcp-proxys-error.md), as a proxy gives.
During an outage with 200 mails owed, a doubt was listed after 3.8 s of a 3 s time-out. Effects were resolved at each step of an upgrade from 1ecd375, with a replica put back, and ten probes and two load trials of the outside check passed.

A tester tried again with the wait limited to 10 s, and a time-out of 26 s. Thirteen kinds of failed call were listed after 10 to 15 s, and an operator's retry was refused for the 22 s that the service worked on.
Each effect was made once in five runs, which included an added home, a killed gateway, a restart of every process and a restore.
