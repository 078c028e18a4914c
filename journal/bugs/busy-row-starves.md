# busy-row-starves: no workflow can write a row that other programs keep busy

This bug is open in part.

## How it showed

A tester of the connectors found it. Three sessions updated one row in transactions of 30 ms, back to back. A plain client got its turn within 0.3 s, but six workflows were unanswered after 40 s. With transactions of 10 ms, all committed.
A tester of the PostgreSQL driver's fixes showed that one session is enough, if its transactions of 1 s follow each other and each takes a table's lock or an advisory lock that the workflow needs.

## Cause

PostgreSQL grants a lock in the order of its queue. The lane leaves that queue after 20 ms, and starts again at its end. The probe for which the workflows wait seldom finds the row free, and passes it straight on when it does.

## What was tried

The lane's wait doubled with each new holder. That let the workflows commit, but it [held up those on other rows](patience-starves-bystanders.md), and was undone. Any wait in the lane does that.

## Fix

The wait is now outside the lane, and keeps its place. Once a step has been blocked for 800 ms, another session queues for its lock. That is a record's row or table, or else the lock that the canceller saw a statement or a trigger wait for.
When the session has the lock it takes an advisory lock too, which wakes the waiting workflows on every gateway. They seal again, and the lane decides them in that session's open transaction. See `pgdriver/turns.go`.

The session applies nothing before it has the lane's row. To apply the intent while it queues would serve any lock, but the intent would not see what the lane has committed meanwhile, and would still come after that.
Neither the log nor the protocol changes, so the fix applies at every level.

The first finder's workflows now commit in 1 to 3 s, and those behind one session's advisory lock in about 2 s. With 80 clients on one row behind three sessions, on two gateways, none failed in 20 s.
The slowest record took 6 s and the slowest statement 15 s, while workflows on other rows took at most 0.2 s.

## What is still open

- **A table's stronger locks,** as `TRUNCATE` and `REFRESH MATERIALIZED VIEW` take behind a busy reader. To queue for one would shut every other workflow out of that table, and a materialized view cannot be locked by itself.
- **Two locks that are both never free.** The session queues for one, since it could otherwise make another program the victim of a deadlock. For that reason too it waits only 800 ms at a time, so a strict queue that takes longer still starves it.
- **A rehearsal,** which waits 50 ms for a lock on one of the pool's sessions.

In those cases leave gaps between the other programs' transactions, or use a reversible or irreversible statement, which has a transaction of its own and stays in the queue.

## Tests

`TestABusyRowStarvesNobody`, `TestOneSessionsTransactionsStarveNobody` and `TestATurn` are in `internal/gateway/driver/pgdriver`. `TestABusyRowStarvesNoRehearsal` is expected to fail, unless a try falls just before the lock changes hands.
The case of `TestLane` that counts the sessions which wait for a locked row now runs without turns, since on a slow machine its lock would last long enough for one.

## Cost

Each turn opens a connection, and up to four are open at once. Other programs wait until the workflow has come back, which takes about 50 ms, or for 500 ms if it does not come.
The `now()` of a workflow that commits in a turn is that of the wait's start. A gateway reads `pg_locks` twenty times a second while any of its workflows waits for a lock.

## The attempt to break it

This was tried against the doubling wait, before that was undone. The finder's script held, and workflows also got a row that one session held for 1 s at a time (in 11 to 13 s) or two sessions for 0.3 s (in 0.6 s). Two things broke. Behind one session that keeps reading a materialized view, or keeps taking an advisory lock, seven of eight workflows were unanswered after 25 to 30 s (one-session-starves). And one session that locks random rows for 300 ms now halves the commits on that table, and makes workflows on rows that nobody locks wait for 6 s, or up to 22 s with three sessions, where they used to wait under 0.2 s (patience-starves-bystanders).
