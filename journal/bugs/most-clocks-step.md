# A step of most replicas' clocks is believed

**Closed by rule W13:** a delay is counted by the log's clock. An effect whose key may have expired is still parked, which is a condition of promise 2. See [delays and memory](../delays-and-memory.md). The rest is as it stood at level 3.

**Open,** for the part that no runtime can fix. The history's order, and early starts after a short step, are fixed.

## How it showed

With all three replicas' clocks two days ahead for a moment, the history listed a workflow of that moment before later ones. A delayed submission started early, and an effect in flight could be parked in doubt.
In the same runs no effect was repeated, no workflow committed on an expired hold, and no submission was stuck.

## Cause

The log takes the time of day on which a majority agrees. The history was stored and paged by that time, and submissions started by it at once.

## Fix

Both rules are at level 3.

- **The history has eras.** Each step back of over a second starts one, and a smaller step is rounded away. Pages and cursors are ordered by era and then by time, so the list is in the order of the decisions,
  in every home. Each decision keeps the time that it had, and `--since` and `--until` apply within each era.
- **A step forward is doubted for ten minutes,** if it is of a minute or more and one leader has seen it. A submission whose time it skips waits that long, or for the rest of its delay.
  If the clocks are put back meanwhile, it starts when it was always due.

What stays: in one execution the clocks are wrong, and stay so. In another the machines were frozen for two days, and the clocks are right. Every clock that a process can read says the same in both.
In the second the submission is overdue, and the key has expired. So the submission starts after those ten minutes, and an effect whose key may have expired is parked at once, which is safe in both.
A step that comes with a change of leader looks like a cluster that was down, and is believed at once.

## Tests

`TestTheHistoryKeepsItsOrderWhenMostClocksArePutBack`, `TestASubmissionKeepsItsDelayWhenMostClocksAreAheadForAWhile` and `TestASubmissionStartsSoonAfterMostMachinesWereSuspended` in `internal/txn`.
`TestDecisionsAreListedInTheirOrderAndByTheirTimesAcrossEras` in `internal/txn/outcome`, and `TestHomesAreMergedByEraAndACursorKeepsItsEra` in `internal/gateway/history`.
`TestASubmissionKeepsItsDelayWhenMostClocksStayAhead` shows what stays, and is expected to fail.

## Cost

After a suspension of the machines, a submission starts up to ten minutes late. A cursor has a third number, and a search by time makes up to two more seeks for each era.

## The attempt to break it

A tester stepped no clock, but paused every node for 65 s. Delayed workflows started that much late, and never early.

## Who found it

A developer found it, while fixing or attacking related code.
