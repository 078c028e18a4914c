# slow-read: a read that outlasts `record_memory` never commits

**Open.** It is a hang that ends visibly, at the attempt's deadline, with nothing committed.

## How it showed

One read always takes longer than `record_memory`, while other workflows write other records. It is repeated until the deadline: 60 times in the test.
The default memory is 30 s, and a hosted function may take a minute by default, so it needs no unusual setting.

## Cause

The orderer forgets a change after `record_memory`, and must then take every read from before that change for stale (I8, I10).
A repair's claim keeps others from changing the resource, but does not make the orderer remember since when it has been left alone.

## Fix

None has been built. A resource that a repair has claimed could keep a horizon of its own. Until then, set `record_memory` above the slowest read.

## Tests

`TestAReadThatOutlastsTheRecordMemoryCommits` in `internal/gateway`, which is expected to fail.

## Cost

None.
