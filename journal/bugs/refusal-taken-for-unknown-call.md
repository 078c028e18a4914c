# refusal-taken-for-unknown-call

## How it showed

One of 60 fresh seeds of `internal/lab/faulttest` failed, and that seed, 1697905709954, failed about one run in six. After a change of leader, a workflow that gave up
after a refused charge was told that its attempt "was begun twice". It was not. The error was retryable, and nothing was lost or repeated.

## Cause

When a service refuses a debit for want of funds, the gateway drops the pending call and loads the balance instead. So its seal did not list that call.
With `sole_writer`, that load does not wait for the call's result. The log excuses a call that it knows to be refused, but nobody waits for the report of a result, and a change of leader can lose it. The log then took the call for one of another Begin (I7).

## Fix

The gateway remembers such calls, and lists them among the seal's dropped calls. The log settles them as it does any call that a run has dropped.

## Tests

`TestARefusedDebitWhoseReportIsLostIsNoUnknownCall`. The seed has since passed 36 times of 36.

## Cost

A few bytes in the seal of an attempt that had such a refusal.

## The attempt to break it

A tester had 9,186 debits refused over 12 kills of the leader, and none was taken for another Begin's.

## Who found it

A developer found it, while fixing or attacking related code.
