# A workflow that a hot record had refused slept long after the load had gone

## How it showed

The outside checker found it, in the trial `database` of [the whole run at 7bdb8113](../outside-check.md#the-whole-run-at-7bdb8113). Two submitted workflows had each been refused 17 times as `OVERLOADED`, at a record's queue. They slept for 53 s and 70 s, the last 40 s on an idle cluster, so the trial missed its limit for draining by 4 s. Both then committed. Nothing was lost.

## Cause

Each attempt had made reversible calls, which were undone. After ten such attempts the pause grows towards an hour, which is the fix of [compensated-for-ever](compensated-for-ever.md). Nothing woke the workflow when the queue was empty. While it slept it also lost its place on the waiting list.

## Fix

From level 3, such a submission remembers which bound refused it, and the log ends its pause once that bound has eased (`txn/eased.go`, W10). That covers a backlog, a record's owed writes, a service's queue of calls, a lane and `max_approvals`.
An outage can keep those full, so the pause stands while they are. A record's queue, an account's queue and a deadlock always move, so after those the pause is never over 3 s. Each waking takes the count of compensated attempts back to ten.

## Tests

`TestASubmissionThatAHotRecordHasRefusedDoesNotSleepForMinutes` and `TestASlowPauseLastsOnlyAsLongAsTheBoundThatRefusedItIsFull` in `internal/txn`.
The first used to have a worker abort with the words of a refusal, which no worker does. It now fills a real queue, with the same number of starts and the same limit.

## Cost

A workflow that a hot record keeps refusing makes and undoes its calls every few seconds until its turn comes. `SubmissionRow` has a new field.
The log cannot see an outage end, or a gateway's own bound ease, so the pause after those is as before.

## The attempt to break it

The finder's trial was run again with its seed, but on three cores of a busy machine, and it wants six. It did not drain with the fix or without it: 1,505 and 1,849 submissions were left.
So that run shows nothing either way, and the trial is still to be repeated on enough cores.

A submission that a full backlog had refused 15 times, with pauses of over 20 s by then, committed 1.4 s after the backlog had drained. Each replica had been restarted in between.
