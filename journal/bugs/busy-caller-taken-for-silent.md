# busy-caller-taken-for-silent: a worker's own function ran in another worker

## How it showed

A developer found it while running the scenarios on a starved machine. `TestTypeScriptHost/long-lease/commit` failed once, since another worker ran the read that the calling worker hosts.
The documents say that a read and a reversible call run in the calling worker. No answer was wrong.

## Cause

A gateway gives no calls to a worker that has been silent for a second, and only a heartbeat ended that silence. A worker that computes for that long can send its call ahead of its next heartbeat, and so counted as silent at its own call.
The failed run left no trace, so this cause is inferred: further starved runs showed callers that had been silent for up to two seconds when their calls were placed.

## Fix

A call also shows that its worker is running. This concerns only the gateway, so it applies at every level.
A worker that falls silent for a second between its call and the placing of that call is still passed over, since it may be paused.

## Tests

`TestAWorkerThatCallsItsOwnFunctionIsNotTakenForSilent` in `internal/node`.

## Cost

Each call on a stream that hosts functions takes one more lock. That was not measured.

## The attempt to break it

Nobody has tried.
