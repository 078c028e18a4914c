# Seeds that mix every feature

## The problem

A seed's range chose its features, so most pairs never met. No seed searched a database, none caught a failure that a row had caused, and snapshots never met another program.
Testers then found wrong commits in those very places, after 100,000 seeds had passed. The checks also looked only at answers and final states, so a lost wake-up that a time-out mended went unseen.

## What we built

- **One more range,** from 50·10^12, calls each of the other ranges' draws with a chance of its own. To widen the old ranges would have sent every seed that has found a bug another way.
- **Searches in a database.** The stock borrows the tools of a collection of documents, so the gateway's real code lists, rechecks and searches in place.
  A second collection would have needed its own locks, history, pins and failovers in the model. The price is that the stock has no fields, so only searches by key are drawn.
- **Failures that rows cause:** an add whose sum the column cannot take, and a search that finds too much. The serial replay requires that the call fails there too.
- **Snapshots beside other programs.** Such a snapshot may also show the state after any of the other program's transactions.
- **`Machine.CheckInvariants`,** after each entry of each seed and each script. The indexes agree with the rows, each wait can be woken, a budget bounds each claim, and an intent has its seal, its calls and its locks.

Some pairs still do not meet, because the model cannot judge them: a failover with another program or with two databases, and a restore with a schedule.

## What it found

| in the first 300 seeds | seeds |
| --- | --- |
| a commit on a failed add that was not validated, which a tester had found from outside | 19 |
| [a wait for an attempt that had ended](bugs/reader-waits-for-an-ended-overwrite.md) | 2 |
| a call that is a snapshot showed its own run's later reversible call, when both were sent side by side (seed 50000000000268) | 1 |
| mistakes of the model: a caller that retried a search which was too large, and a restore beside a schedule | 4 |

A mixed seed takes about a second of one core.

Seed 50000000301450 was one more mistake of the model. A seed with a restore is judged twice. The first judgement erased a refused ticket from what was owed, so the second took it for made. Both now see the same record.
