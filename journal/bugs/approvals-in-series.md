# Approvals that keep expiring make a queue of workflows late

**Narrowed** by [late yeses](../attended-approvals.md#late-yeses). It stays open for workflows whose effects differ from one attempt to the next, as those of the simulator do.

## How it showed

**Open.** Seed 988493584132 of the simulator did not settle in two minutes. With other dice, its plan is still late in about half of all runs. Nothing is lost or answered wrongly.

## Cause

24 workflows each need one resource to themselves, and a turn takes 2 to 3 s with its undos. A workflow needs a turn to ask, and another after its yes, since it yields its calls while it waits.
The plan's requests expire after 1 s, its person takes up to 3 s, and its callers always try again. So a little over half of the requests expire, and each costs another turn. That alone adds up to about two minutes.
With requests that last an hour, 40 runs all settled, in 49 to 109 s.

## Fix

One cause has been removed: see [unanswered-take-all-turns](unanswered-take-all-turns.md). It took this plan's median from 130 s to 118 with the seed's own workflows, and hardly moved it with others.

None was found for the rest. The trace shows a queue that always moves. An expired request must abort its attempt, and a yes belongs to one attempt, so a late yes cannot be used.
The next attempt must make its calls again before it can ask. To keep its turn while the person thinks would block the others: see [approved-on-a-busy-record](approved-on-a-busy-record.md), where that was tried.
A person who may be late any number of times can outlast any limit. A second look at a late run found 28 expired requests and 12 lost deadlocks, and a queue that kept moving. 9 of 16 runs were late.
Two runs look the same until a request expires: in one the yes is about to come, and in the other it never does. So nothing can keep the turn for the first without blocking the others in the second. The remedy is an `approval` that is longer than the person needs.

## Tests

`TestApprovalsInSeriesSettleThoughRequestsExpire` in `internal/lab/sim`, which is expected to fail. It plays the seed's plan with up to 200 other dice and stops at the first late run, so no change can make it pass by chance.

## Cost

A fresh seed that draws such a plan may fail, but few do. Of 158,741 fresh seeds, the 4,054 with such a person were run, and all settled. Only one took over 90 s.

## Who found it

A developer found it with the simulator.
