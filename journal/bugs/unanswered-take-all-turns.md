# Workflows that nobody answered took nearly all the turns on an account

## How it showed

Pinned seed 585077320448 of the simulator passed at 19e39cb, and took over 130 s after later, unrelated fixes. It is allowed 120. Nothing was lost or answered wrongly.

## Cause

All its workflows need one account to themselves for about a second in order to ask, and their requests expire after a second. The person ignores some of them until all others have finished, and those ask again at once.
From the 60th second to the 110th, seven branches of four such workflows took over two thirds of the turns. The workflow that all were waiting for could ask only once in seven to ten seconds, and its yes came too late six times in a row.
No fix had broken anything. The seed had always depended on how soon that one workflow was lucky.

## Fix

From level 3, when a request expires after its attempt has had to yield, the id's next attempt stands back while others claim that resource (`txn/standback.go`, P14). It holds nothing meanwhile.
A late answer ends that, since it shows that a person attends to the workflow. So that it cannot starve, it also ends two minutes after the request was put, and after a quarter of the attempt's time-out.

The seed was played to the end of its faults, and then given other dice, with the limit lifted in a private copy. Times are seconds after the faults.

| | the seed | runs | median | worst |
| --- | --- | --- | --- | --- |
| before | 131 | 16 | 89 | 101 |
| it stands back for 15 s, doubling with each expiry | 94 | 16 | 77 | 116 |
| **kept: for up to two minutes** | **81** | **20** | **70** | **90** |

The same plan with other workflows can still be late: see [approvals-in-series](approvals-in-series.md).

## Tests

The script `approval_that_nobody_answers_stands_back`. The seed is in `foundBugs` again, with its limits unchanged.

## Cost

On a busy resource, a retry after an expired request may wait for a quarter of its time-out. A request that was open for two minutes or more costs nothing. `AttemptRow` and `RetryState` each have two new fields.

## The attempt to break it

A tester saw 237 retries after expiry under contention, with no hang. Fairness was not measured.

## Who found it

A developer found it with the simulator.
