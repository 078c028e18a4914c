# drained-queue-loses-a-race: a wait for a queue or its worker aborts as a lost race

**Closed** by rule 2 of [the contract](../python-sdk.md): no race is watched. A queue of reads commits, and one of changes is told to use `tx.all`.

## How it showed

It is still open. A tester of the adapters found it, as a result of the fix of [as-completed-break-commits-loser](as-completed-break-commits-loser.md). A workflow gave `asyncio.wait` both `queue.join()` and the queue's worker task, and then cancelled the idle worker.
It aborted with "lost a race", although each of its bound jobs had ended. It commits if it then does `await asyncio.gather(worker, return_exceptions=True)`.

## Cause

A bound function's calls count for the task that runs it, and the wait has given up on that task.

## Why it remains

Take a task that charges a card through a bound function, and then waits for a receipt. A wait gives up on it, and the workflow cancels it and charges another card. That must abort.
Sluice sees the same in both programs: a task has run a bound function to its end, is waiting for something else, loses a wait, and is cancelled. Leaving out the functions that have returned would commit both charges, and so would undoing the earlier fix. That is worse than an abort whose error says to await the task.

## An attempt that failed

A prototype excused a loser that is cancelled while it waits in `Queue.get`, and was run against a real cluster. The queue's workflow committed. So did both charges, when the task that had lost waited for its receipt on a queue.

**No safe fix is left to try.** Only the meaning of a queue's items tells the two programs apart.

## Tests

`TestDrainedQueueLosesARace` in internal/lab/repro is expected to fail. `test_a_wait_for_a_queue_or_its_worker_commits_if_the_worker_is_awaited` in sdk/python/tests/test_races.py shows the safe way, and the test after it has the two charges.
