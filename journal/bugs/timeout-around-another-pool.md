# timeout-around-another-pool: under uvloop, a time-out around a thread charged both cards

## How it showed

A developer noted it as a gap in the fix of [timeout-around-thread](timeout-around-thread.md). A plain workflow started a uvloop, in which `wait_for(asyncio.to_thread(charge))` timed out, and it charged another card. Both charges committed.
Any loop did the same after `set_default_executor`, or with `run_in_executor` and a pool of the program's.

## Cause

In a plain workflow a change was refused only from the threads of asyncio's own pool, which were known by their names. Other pools' threads may make changes there, since plain code waits for them.

## Fix

A change from a pool's thread notes that job's future. When the function returns, the attempt aborts if a loop has waited for such a job and that wait was cancelled. A job that was awaited to its end commits as before.
A wait that gives up without cancelling, as `asyncio.wait` does, is still [a lost race](lost-race.md).

## Tests

`test_a_thread_that_a_plain_workflows_loop_gives_up_on_does_not_commit_in_any_pool` in sdk/python/tests/test_tasks.py. It gives asyncio a pool like uvloop's, since the tests do not install uvloop. The same cases were run once under uvloop itself.

## Cost

Each change from another thread of a plain workflow walks that thread's stack. The SDK reads private parts of `concurrent.futures` and `asyncio`. If a later Python moves them, nothing is refused wrongly, and the test fails.
A workflow also aborts if it takes the job's `result()` after the time-out, and makes no other change.

## The attempt to break it

On asyncio's loop, a pool's jobs that were awaited, gathered, shielded or polled commit, and the cancelled one aborts and is refunded; a cancelled job that passes its charge to another job still commits both charges ([timeout-around-a-nested-job](timeout-around-a-nested-job.md)), and taking job.result() after a time-out now aborts. uvloop was not run.
