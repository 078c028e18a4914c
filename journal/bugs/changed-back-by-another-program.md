# changed-back-by-another-program: a run commits on two balances that were never true together

Closed by the rule that several balances are true together only if one was read while the others kept their versions (`gateway/run/together.go`).

## How it showed

Ann has 100, and a run reads that. Another program moves it to Bob, and the run reads that Bob has 100. The program moves it back. At the commit Ann has 100 again, and the run commits on 200 in all.
`TestNoRunCommitsOnTwoBalancesThatChangedAndChangedBack` shows it. By the same reasoning, a decider's row that another program changes and changes back can take the first balance's place.

## Cause

Ann's balance is asked for again, since the run has learnt Bob's since. It is the same, so Bob's is not. The log [watches](../declines.md#a-record-that-changes-and-changes-back) only what workflows commit.

## The options

| option | verdict |
| --- | --- |
| Ask for each account twice | A longer story defeats it: in `TestNoRunEndsOnMoneyThatFollowsItsReads` the money moves before every load |
| Wait for a ledger that gives several balances in one answer | This was first thought to be the only cure, which was wrong |
| Ask in turn until all but one account keep their versions | First rejected, since Sluice's own pending entries raise versions too, so a run that checks two busy accounts would never commit |
| The same, and take the number of Sluice's own entries off the version | It helps only where versions count entries, and not with timestamps or a shared sequence. Not built |
| **The same, and after two rounds have the repair claim the accounts** | Chosen. The claim that makes a resource quiet existed already. Only other programs can then starve the run, and it ends with a retryable error |

Two quiet accounts take three loads, as before. One busy account takes three or four, and no claim.
Workflows' commits move no version, since their entries were made earlier. So the log now watches the balances too, when a run has several.

## What is not changed: a row and a balance

This was [mended later](row-and-balance-never-true-together.md) for a `get`.

A database's row that another program changes and changes back around the read of a balance is still not seen. That was listed with this bug, but it is a different case.
A transfer is one transaction, so no serial order shows 200 in all. Changes to a row and to an account are separate transactions, and a serial order exists: both of the row's changes, the account's change, and then the workflow.
It only differs from the order in which that program made them. No runtime can keep that order in general. The program may change the account just after the last load, and read the row just before the workflow's write, and then the workflow is both before the first and after the second.

To narrow it, the decider could validate the run once more before the last load. That costs every such workflow another request to its ledger, and one with a busy account would never commit. So docs/conditions.md states the limit.

A second reader agrees, by reasoning alone. The workflow has one place in the database's order and one in the ledger's, and no transaction of the other program is in both, so the two orders can be merged.
The order that we first gave had the row's changes last, which fails if the workflow writes that row. A user who moves money between a row and an account can still see 200 in all.

## What 0.2.0 promised

D17 says that the committed workflows, replayed in epoch order, give every value that they saw. A condition about other programs' order was added to it, and is now taken out again, because the promise holds without that.
The database orders its own transactions, and the ledger its entries. Only workflows are in both orders, and both have them by epoch. So the two merge into one serial order, whatever the other program does.

That order need not be the other program's own, which 0.2.0 did not promise and no runtime can. Let a workflow read a balance and write a row. Its last load of the balance comes before its commit, since the commit depends on it.
In between, the program pays into the account, and then reads the row with a plain `SELECT`. The ledger has no lock, and no lock stops that read.
The workflow is then before the payment and after the read. That history looks to the runtime just like one in which the program does nothing, so only a runtime that never commits avoids it.

One part could be prevented: a row that changes and changes back around the last load. None of these was built, since each leaves the condition as it is.

| option | cost |
| --- | --- |
| lock the row while the ledger is asked | a popular row takes one commit for each round trip to the ledger |
| load the balance, the row and the balance again | two more requests, and a busy account never commits |
| require the row's `xmin` to have stayed | the log keeps values and no `xmin`. A SQL read, a search and a bounded add on a busy row have none that stays |
