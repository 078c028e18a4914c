# busy-row-starves: no workflow can write a row that other programs keep busy

**Closed by turns:** a starved intent may wait in the lane for 900 ms, and all such waits share a tenth of the lane's time.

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

## The rule

A place in a lock's queue belongs to a transaction, whose `now()` is fixed when it begins. So where a table's code can see the time, the transaction that waits must be the lane's own.
That is the first attempt again. What was wrong with it was that its waits doubled, had no share, and were charged to their kind.

| a turn | otherwise |
| --- | --- |
| comes only after a lock has turned intents away for 500 ms, and at most twice a second for one lock unless it succeeds | every passing lock would stall the lane |
| ends at once behind a transaction that was in the last turn's way too. A lock's first turn only finds those transactions | one forgotten `BEGIN` would stall everybody for 900 ms in every 9 s, in vain |
| is the first of its transaction, and ends 900 ms after that began | earlier intents would keep their locks, and after `deadlock_timeout` the other program could be the one that is aborted |
| shares a tenth of the lane's time, of which 5 s may be saved up, and is charged to no kind | [patience-starves-bystanders](patience-starves-bystanders.md) |

It needs no probe of its own, so it covers definers' functions, policies, advisory locks and two locks in one workflow. Rehearsals have turns by the same rule, with a tenth of their own.
Workflows wait at their gateways, whose drivers know nothing of the lane's. So each watch of a locked row sends one waiter back to the lane every 500 ms. Sending them all would make a storm of seals behind a locked table.

It does not get a lock whose queue is longer than 900 ms. Such a workflow ends after `retry_timeout`, with an error that names the lock.

We expected the rule to replace some of the lane's other rationing, and it replaces none. The doubling wait and the queueing sessions had already gone.
Long attempts and slow kinds are about code that is slow with no lock in its way, and suspects are about lost sessions.

## Tests

`TestABusyRowStarvesNobody` has lost its mark, and gained a trigger. `TestTurns` and `TestTurnsTakeATenthOfTheTimeAndNeverGrow` are new.
`TestOneSessionsTransactionsStarveNobody` is weaker: its 6 s of other transactions are now ten of 600 ms, and were three of 2 s, which the rule does not promise to outwait.
A second reader found that the three of 2 s still fail, and put them back as [long-transactions-starve](long-transactions-starve.md). The shorter ones are `TestOneSessionsShortTransactionsStarveNobody`.

## The attempt to break it

This was tried against the doubling wait, before that was undone. The finder's script held, and workflows also got a row that one session held for 1 s at a time (in 11 to 13 s) or two sessions for 0.3 s (in 0.6 s). Two things broke. Behind one session that keeps reading a materialized view, or keeps taking an advisory lock, seven of eight workflows were unanswered after 25 to 30 s (one-session-starves). And one session that locks random rows for 300 ms now halves the commits on that table, and makes workflows on rows that nobody locks wait for 6 s, or up to 22 s with three sessions, where they used to wait under 0.2 s (patience-starves-bystanders).

With three gateways and twelve outside sessions that kept three rows and an advisory lock busy, 9,229 workflows committed in three runs, two of them with 47 kills and pauses of nodes and of queueing sessions, and none was lost, applied twice or out of order. But a turn's old now() let a workflow redeem an offer that had been withdrawn before it began (turn-runs-in-the-past), and a workflow still starves if others call its tool on other rows (turn-taken-by-a-bystander), behind a definer's function or a row policy (turn-cannot-lock-the-row), or while four other rows are awaited (four-locked-rows-use-all-turns).
