# long-transactions-starve: a turn is too short for a lock that is held for seconds at a time

**Open.** It is what [busy-row-starves](busy-row-starves.md) left. No answer is wrong.

## How it showed

One session takes an advisory lock in three transactions of 2 s, back to back. A workflow's statement that needs the lock gets it only after the last, where a plain client would get it after the first.
The test had been shortened to transactions of 600 ms when turns came in. A second reader ran it as it was before.

## Cause

A turn stays in the lock's queue for at most 900 ms, and ends at once behind a transaction that was in the last turn's way too. A workflow that folds has a waiter instead, unless it may store the time.

## What was tried

Nothing new. A longer turn holds up the whole lane, and after `deadlock_timeout` the other program could be the one that is aborted.

Two more were reasoned about, and not built. A session outside the lane could keep the place, but it cannot hand its lock to the lane's transaction: the other program is next in the queue.
A turn could be timed for the moment at which the holder should end, but that helps only where transactions are all of one length.

A second look built nothing either. A place in a lock's queue belongs to one transaction, so the transaction that waits must be the one that applies the intent. Either the lane waits with it, or others commit meanwhile and its `now()` is older than theirs.
Both were tried for [busy-row-starves](busy-row-starves.md), and the second gave wrong answers. A lane of its own is the second again. What is left is to prove that a statement, and all that it reaches, never reads the clock, as a fold does for a record.

Turns fall at any point of the holder's transaction, so by arithmetic about one change of hands in ten lets the workflow in.

## Tests

`TestOneSessionsTransactionsStarveNobody` may therefore pass by luck, and its mark allows that. `TestAStatementKeepsItsPlaceBehindLongTransactions` hands the lock over only between the lane's tries, and CI requires it to fail.
