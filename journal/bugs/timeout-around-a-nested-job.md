# timeout-around-a-nested-job: a time-out around a thread that used another pool charged both cards

**Closed** by rule 2 of [the contract](../python-sdk.md): a change from another thread is refused, whoever would have won.

## How it showed

A tester of recent fixes found it as a gap in the fix of [timeout-around-another-pool](timeout-around-another-pool.md). A plain Python workflow started a loop, in which `wait_for` timed out on a thread. That thread had given a charge to a pool, and was waiting for its result. The workflow charged another card, and both charges committed.

## Cause

A change noted only the job on its own thread. No loop has waited for that job, and neither the job nor its copy of the context says which thread submitted it. So this is a form of [a lost race](lost-race.md).

## Fix

A change now also notes the pools' jobs that passed it on, at any depth, and the attempt aborts if a loop has given up on one of those. The SDK learns of them in two ways.

- `sluice.bind` notes the job that calls it. That covers a function that is then given to a pool, a thread or a queue.
- The SDK wraps `ThreadPoolExecutor.submit`, and notes for the current run which job submitted which. That covers a function that was bound elsewhere, or that is given a copy of the context.

## What is still open

The thread that timed out may pass on a function that it has not bound itself, through a queue or a `Thread` of its own. It may also have no workflow's context, as after a bare `run_in_executor`. Then nothing links the two. Call `bind` on that thread, or write an async workflow, which refuses a change from any thread but that of `sluice.to_thread`.

No fix is left to try. A queue may be any list or socket, so the SDK cannot see who put a job there, and the two rules below that guess it abort correct programs. To look through all threads for one that waits for the job would miss a thread that waits through a queue, which is the case that remains.

## The attempts that failed

**Every job under way.** A change from a pool's thread noted every job of its run that was under way. It found those by walking the stacks of all threads, and by reading each job's context from its work item or from `bind`.
On a real cluster it aborted all five forms of this bug that were tried, and refunded their charges. Jobs that were awaited, gathered, shielded, polled or mapped still committed.

But it also aborted three ordinary programs, each of which charges one card from a pool and commits today:

- one times out on a slow read in a thread, goes on without that value, and then charges;
- one times out on such a read while the charge is under way, and awaits the charge;
- one sends two reads, cancels the slower, and then charges.

To this rule a thread that waits for a read looks the same as one that waits for the charge. So the code was left as it was.

**The job that started a thread.** `Thread.start` was wrapped, and a change noted the job that had started its thread. On a real cluster that aborted the form with a `Thread`. It also aborted a correct program, in which a read that timed out had been the first to need a queue's worker, and the workflow later gave that worker its one change. It was not kept.

## Tests

`TestTimeoutAroundANestedJob` in internal/lab/repro, and `test_a_change_does_not_commit_if_a_loop_gives_up_on_the_thread_that_passed_it_on` in sdk/python/tests/test_tasks.py, which also has the programs that must still commit. `TestTimeoutAroundAQueuedJob` is expected to fail.

## Cost

Importing the SDK wraps `ThreadPoolExecutor.submit` for the whole process. The wrapper passes on its arguments and its result unchanged. Within a workflow, a `submit` or a `bind` on any thread but the workflow's own walks that thread's stack.
A workflow also aborts if it cancels its wait for a thread, and means to keep a change that the thread has passed on. That was already so for a change on the thread itself.

## The attempt to break it

A tester found that nested and mapped pools, a done-callback, a polled job, a slow read that timed out, 100 concurrent workflows and a whole workflow that was given up all still commit. The wrapped `submit` keeps its signature, can be pickled, and can be mocked with `autospec`.
Two programs that committed before now abort. One keeps a job's change after cancelling its wait, which is the cost above. In the other, a thread that timed out only calls `bind`, and the workflow's own thread then makes the change. The tester judged the fix better than its bug.
