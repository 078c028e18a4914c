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

A protocol level. A branch beyond 128 tries again each second, and each try is one of its `MaxAttempts`.

## The attempt to break it

By reading, a refused branch does not wait for its turn without end: it fails if 128 others stay open for all its attempts. The guide now says so, and the safe way is a higher `MaxAttempts`.
`TestTheOpenAttemptsOfOneIDAreBounded` was seen to fail without the bound. The other test was run. It now runs only without the race detector, in `make test-stalls`, which `make test` includes; its workload and limits are unchanged.
