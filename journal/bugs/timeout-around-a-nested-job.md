# timeout-around-a-nested-job: a time-out around a thread that used another pool charged both cards

## How it showed

A tester of recent fixes found it as a gap in the fix of [timeout-around-another-pool](timeout-around-another-pool.md). A plain Python workflow started a loop, in which `wait_for` timed out on a thread. That thread had given a charge to a pool, and was waiting for its result. The workflow charged another card, and both charges committed.

## Cause

A change notes only the job on its own thread. No loop has waited for that job, and neither the job nor its copy of the context says which thread submitted it. So this is a form of [a lost race](lost-race.md).

## Why it is open

[One remedy was built, and failed](#the-attempt-that-failed). These were considered, and not built:

- Looking through all threads for one that waits for the job misses a thread that has not begun to wait, or that waits through a queue.
- Refusing every change from a pool's thread would break the plain workflows that use a pool and wait for it.
- `sluice.bind` could note the job that calls it, and a change could then note that job too. That would catch only a job that is bound on the thread that timed out, and not one that is given a copy of the context. It is left to try.

Until then, make the change on the thread that the loop waits for. Or write an async workflow, which refuses a change from any thread but that of `sluice.to_thread`.

## The attempt that failed

A change from a pool's thread noted every job of its run that was under way. It found those by walking the stacks of all threads, and by reading each job's context from its work item or from `bind`.
On a real cluster it aborted all five forms of this bug that were tried, and refunded their charges. Jobs that were awaited, gathered, shielded, polled or mapped still committed.

But it also aborted three ordinary programs, each of which charges one card from a pool and commits today:

- one times out on a slow read in a thread, goes on without that value, and then charges;
- one times out on such a read while the charge is under way, and awaits the charge;
- one sends two reads, cancels the slower, and then charges.

To this rule a thread that waits for a read looks the same as one that waits for the charge. So the code was left as it was.

## Tests

`TestTimeoutAroundANestedJob` in internal/lab/repro is expected to fail.
