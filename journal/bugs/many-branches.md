# many-branches

## How it showed

One stream began 20,000 attempts of one id, and all three replicas stopped for 8 s or more.

## Cause

Every command of an id collects and sorts its open attempts, and nothing bounded those.

## Fix

From level 3 an id has at most 128 open attempts. One more is aborted as `OVERLOADED`, which may be retried. Only one branch can commit, and the others then learn its outcome.

## Tests

`TestManyBranchesOfOneIDDoNotStopTheCluster` and `TestTheOpenAttemptsOfOneIDAreBounded`.

## Cost

A protocol level. A branch beyond 128 tries again after a pause, until another has ended.

## The attempt to break it

A refused branch failed if 128 others stayed open for all its attempts. The SDKs no longer count that refusal against a workflow that has branches
(`TestABranchThatWaitsForItsTurnUsesUpNoAttempt`, and its like in Python and TypeScript).
`TestTheOpenAttemptsOfOneIDAreBounded` was seen to fail without the bound. The other test was run. It now runs only without the race detector, in `make test-stalls`, which `make test` includes; its workload and limits are unchanged.

## Who found it

A reviewer of submitted workflows found it at 1ecd375.
