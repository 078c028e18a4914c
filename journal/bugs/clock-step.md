# A clock that stepped sent a mail twice

## How it showed

One node's time of day was stepped by two days for a second. On the leader, that sent a mail twice, committed on an expired hold, started a submission a day early or two days late, and misordered the history. On a gateway, it parked effects that had never been sent.

## Cause

The log took its time of day from the leader's clock alone, and each relay compared those dates with its own clock.

## Fix

- The replicas tell each other their clocks, and the leader logs a time on which a majority agrees (`internal/replica/core/timeofday.go`). With no majority it goes on by its monotonic clock. So a replica with a wrong clock can go on leading, which is simpler than a handover and costs no election.
- A gateway takes the time of day from its heartbeats' replies (`internal/gateway/relay/timeofday.go`), for keys, holds, lookups' deadlines and forwarded calls. After a step of its own clock it sends nothing until the next reply, since a machine that was suspended sees the same step.
- If most replicas' clocks are put back, keys and holds still age by the log's clock, and submissions' delays are counted anew. These rules are at level 3. The first two change only what time is logged and used, so they apply at once.

What stays: if most replicas' clocks step forward together, or the only replica's does, that is taken as true. It looks the same as a suspension of those machines, after which keys and holds really have expired. Effects in flight are then parked, and delayed submissions start. The details in the history, on which nothing depends, still carry their gateway's own time, and each replica expires them by its own.

## Tests

`TestClockStep` in `internal/lab/repro` plays the six scenarios on real processes. `TestOneWrongClockNeverReachesTheLog` and `TestTheLogFollowsAMajorityOfClocks` in `internal/replica/core`, and the tests in `timeofday_test.go` of `internal/gateway/relay` and `internal/txn`, step forwards and backwards.

## Cost

Sixteen more bytes in each Hello, and a few in each effect, reversible call and submission.

## The attempt to break it

Five of the scenarios were run on real processes with all replicas' clocks stepped, and with all nodes', forwards and backwards. No effect was repeated, no hold expired unseen and no submission was stuck. What remains is [most-clocks-step](most-clocks-step.md).

The fix had caused one bug. If most clocks were two days behind for a moment, a delay was counted anew from that wrong time, and the submission started as soon as they were right again. A step forward now takes back what a step back has done to a submission. `TestASubmissionKeepsItsDelayAlthoughTheTimeOfDayIsBehindForAMoment` in `internal/txn` shows it.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
