# lost-race: a call that has lost a race commits with its replacement

**Closed** by rule 2 of [the contract](../sdk-contract.md): a replacement is refused while the loser runs. A call that has ended is part of the workflow.

## How it showed

**Open in part.** It was found by reading. A workflow stops waiting for a charge without cancelling it, as with `Promise.race`, `asyncio.wait`, a future's time-out or `select`, and charges another card. If the first is answered before the workflow returns, both commit.

## Cause

The language need not tell the SDK that a race is lost. These two executions make the same calls, at the same times, and read the same answers:

1. The workflow races a charge of card A against a timer, loses, and charges card B in its place. Only B should stand.
2. The workflow starts a charge of card A, waits for a timer, charges card B for the rest of the bill, and awaits both. Both must stand.

## Fix

The commonest forms are caught, by one rule: a change that a wait has given up on, and that nothing comes back to, aborts the attempt. Execution 2 comes back to it, and commits.

- **TypeScript** catches `Promise.race([charge(card), timer])`, also through a helper such as `withTimeout`. A call's promise sees that `Promise.race` or `Promise.any` is what subscribes to it, and learns whether it won from whether the race looks at its value.
- **Python** catches a task that `asyncio.wait`, `as_completed` or `shield` has given up on, however deep within it the change is. Each of those withdraws its callback from the task, except [after a `break`](as-completed-break-commits-loser.md). An ordinary task that has ended does not show whether it is awaited, so the SDK sets the loop's task factory, and a workflow's tasks are of a class that does.

Every documented way to limit a call's time cancels the call, and so aborts the attempt. The one that did not is fixed in [timeout-around-thread](timeout-around-thread.md). A repeat with the same arguments aborts too.

These forms remain:

- in Go, every `select`;
- in TypeScript, a call behind an `async` function or a `then`, and a time-out that is written with `new Promise`;
- in Python, a thread's future, a race over a `gather` or an event, a task that has a `context` or a done callback of its own, a task that ends in the very turn in which its `shield` is cancelled, a loop that has another task factory, and a loop that a plain workflow starts, unless that [cancels its wait for a thread](timeout-around-another-pool.md) and that thread makes the change, or [is seen to pass it on](timeout-around-a-nested-job.md);
- everywhere, a workflow that awaits the loser only to tidy up. That is execution 2 to the letter.

## Tests

`TestLostRace` in internal/lab/repro, which is expected to fail, and plays the last of those forms. `TestAChangeThatIsRacedDirectlyDoesNotCommitWithItsReplacement` there, a test in `records.test.ts`, and `test_races.py` show the forms that are caught.

## Cost

In TypeScript, awaiting a change takes up to two stack traces, of two frames each. In Python, awaiting a workflow's task takes a few calls more, and the factory stays on the loop.
A Python workflow that gives up on a task, and then learns of its end only from `done()` or an event, now aborts. The error says to await the task.

## Attempts that failed

Refusing changes that overlap would not do. The first charge may be answered between the time-out and the second, so that nothing overlaps, and it would refuse every `gather` and `Promise.all` of two changes.

A prototype for TypeScript used V8's promise hooks to find the changes that a race's loser had waited for. It caught a write behind an `async` function.
It missed one that was queued behind its replacement, and a time-out that was written with `new Promise`. And it flagged a correct workflow, whose progress report raced a timer against an event that followed the write. It was dropped.

**No fix that would close the bug is left to try.** Replacing `Promise.race` or `asyncio.wait` is not safe, since it changes them for every library in the process. The first would also need to know which changes a loser had waited for, and that is where the prototype failed.
And a time-out can be a plain variable that a branch sets, or a `select`, which nothing sees.
Only an API in which every change beside another must be declared would tell the executions apart, and it would refuse execution 2 as it is written today.

## The attempt to break it

Ran 22 asyncio programs and 7 Pydantic AI and LangChain runs with parallel calls: 7 of 9 lost races abort, and only one correct program does, a loop that polls done(), which is a stated cost. A break out of as_completed, and a task whose function is wrapped in bind, still commit the loser (as-completed-break-commits-loser).

## Who found it

A developer found it, while fixing or attacking related code.
