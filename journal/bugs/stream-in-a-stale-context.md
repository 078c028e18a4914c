# stream-in-a-stale-context: a step that streams through the workflow's own connection is reused without its events

## How it showed

**Open in part.** A tester of recent fixes found it, with real processes. A step streamed through a socket, or a reader task, that an earlier step or the workflow itself had opened. After a pause the workflow committed "Dear Ada", and the screen had a part of that or nothing.

## Cause

The callback has the context of whoever opened the connection. The fix of [stream-from-a-callback](stream-from-a-callback.md) noticed only an event that had no context of the run.

## Fix

An event in the context of a step that has ended now counts as one with no context. The steps that are running are not reused, and in a submitted workflow they fail.

The case of the workflow's own context is open. In these two executions the SDK sees the same events, in the same context, while the same step runs:

1. The workflow opens a socket, and its listener streams what the step has asked for. A run that reuses the step must send those events.
2. The workflow streams an agent's answer, or its own progress, in a branch beside the step. The next run streams that itself, so sending it would show it twice.

So neither keeping the events nor dropping them is right for both. Failing the step would be safe, but would fail every submitted workflow of the second kind, and an agent that makes calls cannot be moved into a step that is reused. That was not done. `bind` inside the step avoids the bug.

## Tests

`TestStreamInTheWorkflowsContext` in internal/lab/repro, which is expected to fail. The tests of an earlier step's task in `test_steps.py`, and of its callback in `durable.test.ts`, show the case that is fixed.

## Cost

A task that a step has left behind, and that streams while another step runs, now needs `bind`.
