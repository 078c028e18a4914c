# busy-row-starves: no workflow could write a row that other programs kept busy

## How it showed

A tester of the connectors found it. Three sessions updated one row in transactions of 30 ms, back to back. A plain client got its turn within 0.3 s, but six workflows were unanswered after 40 s.

## Cause

The lane left the lock's queue after 20 ms, and started again at its end. The probe for which the workflows waited seldom found the row free, and passed it straight on when it did.

## Fix

The [canceller](caught-lock-timeout.md) names the transaction at the head of the queue. Each time that a step times out behind a new holder, its wait doubles, from 100 ms up to a quarter of `timeout`.
Behind the same holder the wait is short again, so one transaction that keeps its lock costs the lane little more than it did. A probe's watch ends when the lock changes hands, and rehearsals have the same patience.
The canceller ends a deadlock as soon as it sees one, so the lane still gives way. Only the driver changes, so the fix applies at every level.

## Tests

`TestABusyRowStarvesNobody`, in `internal/gateway/driver/pgdriver`.

## Cost

While the lane stands in a queue, other workflows on that database wait. That time is rationed as a slow statement's is. A queue that takes longer than a quarter of `timeout` aborts the workflow with a retryable `SERVICE_FAILED`.
