# decline-guard-lost-with-its-gateway: a restart of the gateway let a run commit on what its check had undone

## How it showed

A tester of recent fixes found it. The gateway was stopped or killed during the run after a decline's check. The attempt moved, and committed on the cancelled order.

## Cause

What [the guard](decline-commits-past-the-guard.md) needs was only in the gateway's memory.

## Fix

From protocol level 3 the seal that only checks carries it, the log keeps it with the attempt, and the reply to a `Begin` returns it.

## Tests

`TestNoRunEndsOnTheTraceOfItsDeclinesCheck` in `internal/gateway`, and the finder's script.

## Cost

That seal is larger by a digest for each read and each reversible call.
