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
