# caught-lock-timeout: a trigger caught the lane's lock time-out, and its write was lost

## How it showed

A tester of the connectors found it. A trigger updated a total, and had the handler `WHEN OTHERS THEN RAISE WARNING`. While another program held the total's row for 100 ms,
a workflow committed without the trigger's write. With a handler that raised an error of its own, the workflow was refused for good. A plain client waited, and was right.

## Cause

The lane limited its waits with `lock_timeout`, which raises an ordinary error in whatever code is waiting. So did rehearsals, second reads, loads under a policy and the checks of a domain.
A handler that names `query_canceled` caught the lane's `statement_timeout` in the same way.

## Fix

The user's code runs with no `lock_timeout`. A second session, the canceller, looks at a request that is taking long, and cancels it once two looks in a row find it waiting for the same lock.
`OTHERS` does not catch a cancellation, and the driver treats the error as it treated the time-out. A transaction whose intents use only plain tables keeps `lock_timeout`.

If a request was cancelled and did not fail of that, nothing of it is kept: the lane's transaction is made again with one intent at a time, and the intent to blame is `BUSY`.
Where a function or a statement names `query_canceled`, or a function is in another procedural language than PL/pgSQL, intents are applied stepwise, and a step that lasted as long as its limit counts as timed out whatever it returned.

Only the driver changes, so the fix applies at every level.

## Tests

`TestAHandlerDoesNotCatchTheLanesTimeOuts` and `TestAHandlerDoesNotCatchThePoolsTimeOuts`, in `internal/gateway/driver/pgdriver`.

## Cost

One more connection from each gateway, which is opened when it is first needed, and a query on it for every 10 ms that a request takes in the lane. The lane waits 20 to 30 ms for a lock, and longer while that connection is being opened.
If the server has no room for it, a lock [holds the lane for longer](no-canceller-aborts.md). A load that may run the user's code takes one more round trip, as does a value that only the server can vet.

## The attempt to break it

The finder's script now holds. Three real nodes then ran transfers on a table whose trigger swallows every error, while two outside sessions locked the same rows and totals. In three runs 3,079 transfers committed through 98 faults: kills and pauses of nodes, and killed or paused database sessions, the canceller's included. One run went through PgBouncer, and in one the handler also named query_canceled. No trigger's write was lost, nothing was applied twice, and no outside transaction was aborted. The same checker found 17 of 20 totals wrong on the code before the fix. The fix brought a regression: if the second connection cannot be opened, or lacks a privilege, a row lock aborts the workflow and stalls the others (no-canceller-aborts).
