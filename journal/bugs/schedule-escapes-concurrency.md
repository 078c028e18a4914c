# schedule-escapes-concurrency: a scheduled run has a key that nobody gave it

**Fixed.**

## Who found it, and how it showed

A model that tested stages and schedules from outside. With `concurrency = 1`, a scheduled run and one that was started by hand ran at once.

## Cause

Each run had its schedule's name as its key, which no document said.

## Fix

It has no key.

## Test

`TestAScheduledRunSharesTheLimitOfWorkflowsWithNoKey`, and the script `schedule_escapes_concurrency.py`.

## What it cost

A scheduled run queues behind its workflow's other runs that have no key.

**The attempt to break it,** by a model that had not written it. A schedule ticked each second beside two runs by hand, with concurrency = 1, while each node was killed. No runs overlapped.
