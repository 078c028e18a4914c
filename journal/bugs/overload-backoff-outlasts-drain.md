# A workflow that a hot record had refused slept long after the load had gone

## How it showed

**Open.** The outside checker found it, in the trial `database` of [the last whole run](../outside-check.md). Two submitted workflows had each been refused 17 times as `OVERLOADED`, at a record's queue. They slept for 53 s and 70 s, the last 40 s on an idle cluster, so the trial missed its limit for draining by 4 s. Both then committed. Nothing was lost.

## Cause

Each attempt had made reversible calls, which were undone. After ten such attempts the pause grows towards an hour, which is the fix of [compensated-for-ever](compensated-for-ever.md). Nothing wakes the workflow when the queue is empty.

## Fix

None has been tried yet. Such a workflow could be woken when the record's queue empties, or join that queue by its age. Meanwhile an operator's retry wakes it.

## Tests

`TestASubmissionThatAHotRecordHasRefusedDoesNotSleepForMinutes`, which is expected to fail.

## Cost

None.
