# many-branches

## How it showed

One stream began 20,000 attempts of one id, and all three replicas stopped for 8 s or more.

## Cause

Every command of an id collects and sorts its open attempts, and nothing bounded those.

## Fix

From level 3 an id has at most 128 open attempts. One more is aborted as `OVERLOADED`, which may be retried. Only one branch can commit, so the workflow's outcome is the same.

## Tests

`TestManyBranchesOfOneIDDoNotStopTheCluster` and `TestTheOpenAttemptsOfOneIDAreBounded`.

## Cost

A protocol level. Branches beyond 128 wait for their turn.
