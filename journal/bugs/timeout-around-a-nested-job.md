# timeout-around-a-nested-job: a time-out around a thread that used another pool charged both cards

## How it showed

A tester of recent fixes found it as a gap in the fix of [timeout-around-another-pool](timeout-around-another-pool.md). A plain Python workflow started a loop, in which `wait_for` timed out on a thread. That thread had given a charge to a pool, and was waiting for its result. The workflow charged another card, and both charges committed.

## Cause

A change notes only the job on its own thread. No loop has waited for that job, and neither the job nor its copy of the context says which thread submitted it. So this is a form of [a lost race](lost-race.md).

## Why it is open

These remedies were considered, and none was built:

- Looking through all threads for one that waits for the job misses a thread that has not begun to wait, or that waits through a queue.
- Refusing every change from a pool's thread would break the plain workflows that use a pool and wait for it.
- Noting every job of the run that is under way during the change would catch this case. It would also abort a workflow that times out on a mere read beside a pool's change, and needs more private parts of each pool. It is the one left to try.

Until then, make the change on the thread that the loop waits for. Or write an async workflow, which refuses a change from any thread but that of `sluice.to_thread`.

## Tests

`TestTimeoutAroundANestedJob` in internal/lab/repro is expected to fail.
