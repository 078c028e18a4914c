# many-steps

## How it showed

Four requests, each of which recorded 200,000 steps, stopped all three replicas for 20 s.

## Cause

Each step was looked for among up to 4,096 keys, one by one.

## Fix

A request with 16 steps or more indexes the keys first. The scan for fewer compares whole keys. No decision changes, so this applies at every level.

## Tests

`TestRecordingManyStepsDoesNotStopTheCluster`.

## Cost

None.

## The attempt to break it

The fix was read: both ways of recording keep the same steps. To ask for those steps again and again was still costly, which is [many-takes](many-takes.md).
The test was run. It now runs only without the race detector, in `make test-stalls`, which `make test` includes; its workload and limits are unchanged.

## Who found it

A reviewer of submitted workflows found it at 1ecd375.
