# busy-row-starves: no workflow can write a row that other programs keep busy

This bug is open.

## How it showed

A tester of the connectors found it. Three sessions updated one row in transactions of 30 ms, back to back. A plain client got its turn within 0.3 s, but six workflows were unanswered after 40 s. With transactions of 10 ms, all committed.
A tester of the PostgreSQL driver's fixes showed that one session is enough, if its transactions of 1 s follow each other and each takes a table's lock or an advisory lock that the workflow needs.

## Cause

PostgreSQL grants a lock in the order of its queue. The lane leaves that queue after 20 ms, and starts again at its end. The probe for which the workflows wait seldom finds the row free, and passes it straight on when it does.

## What was tried

The lane's wait doubled with each new holder. That let the workflows commit, but it [held up those on other rows](patience-starves-bystanders.md), and was undone. Any wait in the lane does that.

Then the wait was moved out of the lane. Once a step had been blocked for 800 ms, another session queued for its lock, and the lane decided the waiting workflows in that session's open transaction.
The finder's workflows then committed in 1 to 3 s. But a tester of the PostgreSQL driver's fixes found four faults, and the first is a wrong answer, which is worse than this hang. So that fix was undone too.

- **The lane's `now()` went back.** The queueing transaction began up to 1.3 s before others that committed first. A workflow redeemed an offer that had been withdrawn before it began, and another was refused for good by `CHECK (paid >= created)`.
  A workflow on the locked row itself got the old time too, so a stricter choice of the workflows for that transaction would not have cured it.
- Workflows that called the same tool on other rows took that transaction, and the one that waited still starved.
- The session could not lock a row that the workflow reached through a `SECURITY DEFINER` function, or under a tenant's row policy.
- Four rows that one long transaction held took up all the queueing sessions.

It also left out a table's stronger locks, two busy locks in one workflow, and rehearsals.

## What is left to try

A place in a row's queue belongs to a transaction, whose `now()` is fixed when it begins. So the transaction that waits can be the one that decides only if the lane commits nothing meanwhile, which is the first attempt, or if the workflow cannot see the time.
That is known only of plain writes to tables with no default, check or trigger that reads it. A second session could queue for those alone.
For the rest, the session would have to hand its lock to a fresh transaction of the lane's, and PostgreSQL gives a row to whoever has queued meanwhile.

Until then, leave gaps between the other programs' transactions, or write such a row with a reversible or irreversible statement, which has a transaction of its own and stays in the queue.

## Tests

`TestABusyRowStarvesNobody` and `TestOneSessionsTransactionsStarveNobody`, in `internal/gateway/driver/pgdriver`, are expected to fail. A try that falls just before the lock changes hands lets them pass.

## The attempt to break it

This was tried against the doubling wait, before that was undone. The finder's script held, and workflows also got a row that one session held for 1 s at a time (in 11 to 13 s) or two sessions for 0.3 s (in 0.6 s). Two things broke. Behind one session that keeps reading a materialized view, or keeps taking an advisory lock, seven of eight workflows were unanswered after 25 to 30 s (one-session-starves). And one session that locks random rows for 300 ms now halves the commits on that table, and makes workflows on rows that nobody locks wait for 6 s, or up to 22 s with three sessions, where they used to wait under 0.2 s (patience-starves-bystanders).

With three gateways and twelve outside sessions that kept three rows and an advisory lock busy, 9,229 workflows committed in three runs, two of them with 47 kills and pauses of nodes and of queueing sessions, and none was lost, applied twice or out of order. But a turn's old now() let a workflow redeem an offer that had been withdrawn before it began (turn-runs-in-the-past), and a workflow still starves if others call its tool on other rows (turn-taken-by-a-bystander), behind a definer's function or a row policy (turn-cannot-lock-the-row), or while four other rows are awaited (four-locked-rows-use-all-turns).
