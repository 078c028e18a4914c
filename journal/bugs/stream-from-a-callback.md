# A step that streamed from a thread or a callback was reused without its events

## How it showed

A tester of recent fixes found it, with real processes. The workflow committed after a pause or a repair, with an empty screen.

## Cause

An event was kept with the step in its caller's context, and a pool's thread or a socket's callback has none.

## Fix

An event from outside the run's context cannot be told to be a step's or not. So the steps that are running then are not reused. In a submitted workflow they fail, and the error says to use `bind` inside the step.

## Tests

`test_a_repair_shows_what_a_steps_thread_has_streamed` in `test_steps.py`, and "a step whose callback streams must bind it" in `durable.test.ts`.

## Cost

A thread that streams beside a step, and not for it, needs `bind` too.

## The attempt to break it

The finder's submitted workflows now fail, in TypeScript with the advice to use bind, so that script exits 2 and not 0. A TypeScript callback that is bound inside the step works. A socket or a reader task that the workflow itself or an earlier step opened still loses its events in silence, which is reported as stream-in-a-stale-context.
