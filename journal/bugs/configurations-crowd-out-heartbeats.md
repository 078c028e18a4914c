# Changes of configuration crowded out heartbeats

## How it showed

Seed 4551643131188 of the simulator had no fault, and a worker lost its lease (D30).

## Cause

The seed's operator sends a change of configuration about every 50 ms, without waiting for the last. Each carries the whole text, which in that plan fills all that a follower may have unacknowledged.
So the log took one for each round trip, a queue grew to seconds, and heartbeats waited in it. Admission control refuses only new workflows, so nothing bounded that queue.

## Fix

A gateway refuses a change of configuration as `OVERLOADED` while eight others await their replies there (`gateway/router`). The simulator is unchanged.

## Tests

`TestChangesOfConfigurationCostNoWorkerItsLease` in `internal/lab/sim`.

## Cost

A ninth change at one moment must be sent again.

## The attempt to break it

A tester sent two floods of 900 kB configurations, which cost no lease.

## Who found it

A developer found it with the simulator.
