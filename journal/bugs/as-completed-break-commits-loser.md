# as-completed-break-commits-loser: two forms of a lost race in Python committed both changes

## How it showed

A tester of recent fixes found it. A workflow charged two cards, took the first answer from `asyncio.as_completed`, and left the loop. Both charges committed. So they did if `asyncio.wait` gave up on a task whose function was wrapped in `bind`. Both are forms of [lost-race](lost-race.md).

## Cause

After a `break`, `as_completed` does not withdraw its callbacks. A bound function's calls counted only for the task that had bound it.

## Fix

A running task that only `as_completed` waits for counts as given up until its result is read. A bound function's calls count for the task that runs it too.

## Tests

`take_the_first_completed`, and the tests of a bound function and of tasks that are all taken, in sdk/python/tests/test_races.py.

## Cost

A workflow aborts if a wait gives up on a queue's worker task that runs bound jobs, as it did with unbound ones. Await that task, even after cancelling it. See [drained-queue-loses-a-race](drained-queue-loses-a-race.md).

## The attempt to break it

Ran seven correct programs with as_completed, task groups, queues and bound functions, of which six commit. One that waits for a queue to drain or its worker to crash now aborts, which is the stated cost (drained-queue-loses-a-race).
