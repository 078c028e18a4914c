# stream-in-a-stale-context: a step that streams through the workflow's own connection is reused without its events

**Closed** by rule 5 of [the contract](../sdk-contract.md): a step streams through its own `emit`.

## How it showed

**Open in part.** A tester of recent fixes found it, with real processes. A step streamed through a socket, or a reader task, that an earlier step or the workflow itself had opened. After a pause the workflow committed "Dear Ada", and the screen had a part of that or nothing.

## Cause

The callback has the context of whoever opened the connection. The fix of [stream-from-a-callback](stream-from-a-callback.md) noticed only an event that had no context of the run.

## Fix

An event in the context of a step that has ended now counts as one with no context. The steps that are running are not reused, and in a submitted workflow they fail.

The case of the workflow's own context is open. In these two executions the SDK sees the same events, in the same context, while the same step runs:

1. The workflow opens a socket, and its listener streams what the step has asked for. A run that reuses the step must send those events.
2. The workflow streams an agent's answer, or its own progress, in a branch beside the step. The next run streams that itself, so sending it would show it twice.

So neither keeping the events nor dropping them is right for both. `bind` inside the step avoids the bug.

## Attempts that failed

Two fixes were built in TypeScript, and run against a real cluster. Both treat every event from outside a running step as one that may be that step's.
The program of the second kind runs two steps side by side, and each branch streams "done" after its own.

| | the listener's step | the two steps, each of which is paid for once today |
| --- | --- | --- |
| either fix, with a repair | runs again, and the screen is right | one of them is paid for twice |
| fail the step in a submitted workflow | fails for good, and names `bind` | their workflow fails for good |
| run the step again after a pause | is parked after eight questions, each about another draft | their workflow is parked likewise |

Both were dropped, since they break a common program that is correct in order to mend a rare one's screen. A mark for a stream that is the workflow's own would give the refusal a safe way, but that program does not have it today.

The next run cannot decide either, by sending the events unless it has streamed them itself. Suppose that it streams nothing. In execution 1 the events must be sent.
But in execution 2 the branch may have said "sold out" in the first run, and have nothing to say after a fresh read. Sending that would leave a false text on the screen.

**No fix is left to try** while programs of the second kind must work as they are written.

## Tests

`TestStreamInTheWorkflowsContext` in internal/lab/repro, which is expected to fail. The tests of an earlier step's task in `test_steps.py`, and of its callback in `durable.test.ts`, show the case that is fixed.

## Cost

A task that a step has left behind, and that streams while another step runs, now needs `bind`.
