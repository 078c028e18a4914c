# A function that returned a list of unfinished work counted as done

## How it showed

A tester of recent fixes found it, with real processes. An irreversible function returned `to.map(send)`, or a list of coroutines. It counted as done, though the mails never went out or had failed.

## Cause

The fix of [generator-counts-as-done](generator-counts-as-done.md) looked into a list only for an undo.

## Fix

Both SDKs look through the lists, sets and dicts of every result. Python takes an awaitable, a future that has not succeeded or a lazy iterator for the function's error. TypeScript waits for the promises, and fails with the first that fails. Work that a function starts and does not return is [unawaited-work](unawaited-work.md).

## Tests

`test_a_function_that_returns_its_work_undone_is_not_done` in `test_values.py`, and the last test of `durable.test.ts`.

## Cost

Each result is walked once more.

## The attempt to break it

The finder's script passes, and plain results and finished futures count as done. A list of lazy thenables, as query builders return, still counts as done for a call and for an undo, and so do nested promises and Python coroutines in a dataclass, a deque or dict.values(). That is reported as list-of-queries-counts-as-done. A Python function that has done its work and returns a zip is now called again and again.
