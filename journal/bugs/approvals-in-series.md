# Approvals that keep expiring make a queue of workflows late

## How it showed

**Open.** Seed 988493584132 of the simulator did not settle in two minutes. It now does, after 110 s, but only by chance: with 40 other dice, its plan was late 28 times. Nothing is lost or answered wrongly.

## Cause

24 workflows each need one resource to themselves, and a turn takes 1 to 2 s. A workflow needs a turn to ask, and another after its yes, since it yields its calls while it waits.
With requests that last an hour, the same 40 runs all settled, in 49 to 109 s. But the plan's requests expire after 1 s, its person takes up to 3 s, and its callers always try again. About 30 requests expire in a run, and each costs another turn.

## Fix

None was found. The trace shows a queue that always moves, and all its deadlocks come in the first 5 s. An expired request must abort its attempt, and a yes belongs to one attempt, so a late yes cannot be used.
The next attempt must make its calls again before it can ask. To keep its turn while the person thinks would block the others: see [approved-on-a-busy-record](approved-on-a-busy-record.md), where that was tried.
A person who may be late any number of times can outlast any limit. The remedy is an `approval` that is longer than the person needs.

## Tests

`TestApprovalsInSeriesSettleThoughRequestsExpire` in `internal/lab/sim`, which is expected to fail. It plays the seed's plan with other dice.

## Cost

A fresh seed that draws such a plan may fail, but few do. Of 158,741 fresh seeds, the 4,054 with such a person were run, and all settled. Only one took over 90 s.

## A pinned seed

Seed 585077320448 was in `foundBugs`, and was known to be late in 5% of perturbed runs. It passed at 19e39cb, and is late since the fixes that followed. Three workflows are left, queueing for one account
with requests that expire after 1 s. It has not been traced further, nor is it known which fix moved it. Its limits and checks are unchanged, and it now runs in `TestASeedThatFoundLateApprovalsSettles`, which is expected to fail.
