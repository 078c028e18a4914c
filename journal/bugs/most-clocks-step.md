# A step of most replicas' clocks is believed

## How it showed

**Open.** With all three replicas' clocks two days ahead for a moment, the history listed a workflow of that moment before later ones. By the code, a delayed submission then starts early, and an effect in flight can be parked in doubt.
In the same runs no effect was repeated, no workflow committed on an expired hold, and no submission was stuck.

## Cause

The log takes the time of day on which a majority agrees, and the history is stored and paged by that time.

## Fix

There is none for the step itself. In one execution the clocks are wrong. In another the machines were frozen for two days, and the clocks are right. Every clock that a process can read says the same in both. In the second the submission is due, and the key and the hold have expired.

The history could be ordered by the log's positions instead. That needs another layout of its pages, and another cursor across homes, and was not done. Never letting its time go back was rejected, since every decision would then have a wrong time for two days. Nothing is decided from that list.

## Tests

`TestTheHistoryKeepsItsOrderWhenMostClocksArePutBack` in `internal/txn`, which is expected to fail.

## Cost

None.
