# ticks-lost-after-downtime: a healthy cluster leaves out ticks

**Fixed,** at level 5.

## Who found it, and how it showed

A model that tried situations from other products' bug reports. The cluster was off for 25 s, and was back well before five ticks that were 5 s apart. Only the last ran, and none was counted.

## Cause

A tick waits for the log's clock, which lags by the downtime. By then later ticks had come too, and the gateway took all but the last for missed.

## Fix

The log keeps the end of the last gap in the gateways' heartbeats. Only ticks before that are left out, and those are counted.
A gateway could keep that time itself, with no stored row. But any gateway may log a tick, so one restart would lose them again.
To make up the lag at once would need the log to tell downtime from a step of the clocks, which it cannot.

## Test

`TestEveryTickSinceAnOutageRunsAndThoseInItAreCounted` and `TestOnlyALongGapInHeartbeatsIsAnOutage`.

## What it cost

Late ticks come in a burst. One is still skipped, and counted, if the run before it has not started, or if a second outage comes first.

**The attempt to break it,** by a model that had not written it. Killed all nodes for 15 s and for 25 s, and then one node. Every later tick ran, and the missed ones were counted.
