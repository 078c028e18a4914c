# refusal-after-a-credit-collapses: refused orders stop a popular row

**Fixed.** Found by a model that tested the core on PostgreSQL.

**How it showed.** At 1,000 orders a second, each credited one account, and a sixth were then refused a charge. The median wait was 96 s, and 5,101 of 25,111 failed. With the charge first it was 96 ms.

## Cause

The guess was that each rehearsal took the popular row's lock from the lane. **That was wrong for this load.** A build that printed every batch showed no busy verdict at all. The lane was offered about 300 intents at a time, and decided three or four.

A decline with an answer after a write was rehearsed in the lane. Over two databases, such an intent did not fold if one of its rows was absent, as a new order's is. Unfolded, it ended its batch, and took a transaction of its own with two passes.

The guess was right for tables whose triggers may reach anything. With the first cause removed and every refusal rehearsed on its rows, the lane answered up to 3,600 intents in 5 s as busy, and accepted under 50 a second.

## Fix

Each row is one run of `_short-payers.toml --scale 0.4` for 8 to 10 s, on five cores of a busy host. Temporary switches stood in for other schemas: one turned folds off, and others had every write count as able to reach every row.

| step | schema | median added wait, ms |
| --- | --- | --- |
| before | as in the file | 7,770 |
| a rehearsal folds although it inserts a row, and unfolded it keeps its locks and takes back its writes, inside the batch | as in the file | 83 |
| the same | audited | 92 |
| the same | no folds | 11,635 |
| a decline is not rehearsed if its writes are known to leave its answers alone | no folds | 106, against 80 with the charge first |
| rehearsals get 50 ms of a batch that has other work, and do not count against the kind of the orders that commit | no folds, every decline rehearsed | 267 for orders that nobody can refuse |
| rehearsals outside the lane first queue on advisory locks, so only one waits for a row | no folds, every refusal rehearsed | 340 for those orders, where the run had not ended after 45 s |
| the same | folds, every refusal rehearsed | 229 for those orders |

So the first step mended this load, and would have left the collapse to any table that does not fold.
A refusal also no longer rehearses writes to other rows whose triggers only stamp them, as for `updated_at`.

At the full 1,000 a second for 15 s, on the same five cores, the median was 3.8 s and none failed. The script asks for 16 idle cores.

## Tests

`TestJointRehearsals`, `TestRehearsalsLeaveMostOfABatchToIntentsThatCanCommit`, `TestOnlyOneRehearsalWaitsInARowsQueue`, `TestARehearsalLocksNoRowWhoseTriggerOnlyStampsIt` and `TestADeclineIsRehearsedOnlyIfAWriteCanReachAnAnswer`.

## Cost

- Where a refusal must be rehearsed on a popular row, about one fits between two of the lane's transactions. Beyond that rate the refused orders wait. In the last two runs their p99 was 20 and 14 s, and none failed.
- A joint rehearsal keeps the locks on the rows that it names, but no longer on those that only its triggers or statements wrote.
- A gateway goes by a table's reach for a second. In that second after a migration adds a trigger, a decline's yeses are validated as before the migration. Its refusals use a fresh description.

**The attempt to break it,** by a model that had not written it. Broken: decline-keeps-a-closed-accounts-credit. Declines after triggers, cascades and raced takes were right, as were 213 two-database declines under gateway kills and pauses.
