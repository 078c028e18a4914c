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

## The attempt to break it

The guard holds for the Python SDK over stopped and killed gateways, and rightful runs still commit after a pause, an approval and a restart of every node. A plain HTTP caller that begins again without an incarnation loses it and commits, and so does the new attempt that follows the check's own OVERLOADED.
