# unnamed-rows-convoy: a few repairs stop all statements of a database

**Fixed.** The trial that showed it still fails: see below. Found by a model that ran the outside check. It came with the fix of [reader-starves-behind-sql-tools](reader-starves-behind-sql-tools.md), and was never released.

**How it showed.** When the faults of the trial `two_databases` ended, 449 of the 1,000 oldest attempts were waiting for unnamed rows, some for 38 s. Nothing accounted for 179 deadlines.

**Cause.** Six attempts had that claim. Five were waiting for a lane or a late commit. The sixth, with 398 behind it, was waiting for an older one's claim.
Rests were meant to bound the claim's share of the time, but only a slow run's turn earned one. A quick run earned none, however long it queued, and each repair renewed its budget. With another program writing, some run was always stale twice.

**Fix** (P32, `txn/claims/unnamed_share.go`).
- The claim has an allowance of twice the run's need, and at least 1 s. Past that it lapses once it holds anybody up. The attempt's next allowance doubles, so a slow lane cannot starve the reader.
- Each second of an allowance in which a statement waits earns nine of rest, also for a quick run.
- During a rest a quick run claims only by name, as in 0.3.0. If it is stale a fifth time, it waits for the end, so that it does not use up its runs.

**Considered, and not built.** To claim only where a statement was the cause: a verdict does not say who changed the row, and where no statement passes, the claim costs nothing anyway.
To have every repair wait for the rest: most need no such claim, and [rests have slowed this trial's drain before](../reports.md).

**A wrong guess.** The first script had one long wait in the lane, but the budget already ends that claim. It takes several repairs, or a budget that has doubled.

**Tests.** `unnamed_claim_lapses_and_rests` fails without the fix. The reader of `reader_starves_behind_sql_tools.py` still commits in 1 s, also with `--trigger` and `--scope`.

**The trial still fails.** It ran once with the fix, with the seed 727514, on five cores under a load average of about 40. The two runs differ in seed and load.

| | before | with the fix |
| --- | --- | --- |
| of the 1,000 oldest, waiting for unnamed rows | 449, for up to 38 s | 3, for up to 6.4 s |
| deadlines that nothing accounts for | 179 of nearly 10,000 | 57 of 16,752 |

It drained in 104 s, and broke no other rule. When its faults ended, 299 of the oldest waited for a late commit, and most others for records. Those 57 are not traced, and there was no run without the claim.

**Cost.** A reader that statements do starve may wait for a rest that another has earned: 8 s after one full allowance of 1 s. Outside a rest, the claim is still taken where another program is the cause.
