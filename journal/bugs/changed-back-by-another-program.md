# changed-back-by-another-program: a run commits on two balances that were never true together

This bug is open.

## How it showed

Ann has 100, and a run reads that. Another program moves it to Bob, and the run reads that Bob has 100. The program moves it back. At the commit Ann has 100 again, and the run commits on 200 in all.
`TestNoRunCommitsOnTwoBalancesThatChangedAndChangedBack` shows it. By the same reasoning, a decider's row that another program changes and changes back can take the first balance's place.

## Cause

Ann's balance is asked for again, since the run has learnt Bob's since. It is the same, so Bob's is not. The log [watches](../declines.md#a-record-that-changes-and-changes-back) only what workflows commit.

## What was considered

Ann's version has risen, so Bob could be asked again, and so on until all but one account keep their versions over a round. But Sluice's own pending entries raise versions too, and no claim stops another program.
A run that reads two busy accounts would then never commit. To ask each account twice would only take a longer story to defeat.
A cure needs a ledger that gives several balances in one answer.
