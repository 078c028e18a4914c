# One failure sent a purchase behind all the waiting renewals

## How it showed

Each purchase in a steady backlog waited for 13.5 s, with a hold of 15 s. The venue answered one of them with 429, and that one lost its seat. If instead its answer was lost, it was parked in doubt.
A tester of holds found it. It came from [two](breaker-keeps-a-hold-from-renewal.md) [fixes](renewal-queues-behind-the-backlog.md) together.

## Cause

A purchase that goes ahead of its renewal is wanted back from the start, so its relay did not retry it. Its renewal was then listed as due from that moment, behind those of all the younger holds.

## Fix

The purchase [keeps its first retry](lost-answer-resent-under-a-new-hold.md). And the renewal of a hold that is still good is listed by the time at which it first fell due (`queueRenewal` in `internal/txn/outbox/hold.go`).
Renewals exist only at level 3.

## Tests

`TestAPurchaseThatFailsHasItsHoldMadeAgainBeforeYoungerOnes` in `internal/txn`, and the relay's test of the first retry.

## Cost

Such a renewal also goes ahead of the service's other postponed effects that fell due after it first did.

## The attempt to break it

Read the fix, and ran backlogs of up to 90 purchases with 4% of requests failing and nodes killed, which drained. The finder's just-in-time case was not run again.
