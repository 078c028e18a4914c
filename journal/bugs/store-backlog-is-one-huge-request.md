# store-backlog-is-one-huge-request: a record's backlog is too large for its store

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. After an outage 300 writes went as one request. The store answered 413, and a retry sent the same.

## Cause

Only gathered batches were bounded, and a refusal was blamed on the writes.

## Fix

After a refusal or a failure, a job goes in batches, and a 413 halves those. Its first request is still whole: see [a request's fate](../request-fates.md).

## Tests

`TestABacklogOfWritesReachesAStoreThatLimitsItsRequests`.

## What it cost

A large job that has met a failure takes a round trip for each 128 writes.

**The attempt to break it,** by a model that had not written it. A store counted its rate in writes, and was owed more than its bucket holds. The backlog did not drain: store-backlog-draws-429s-for-ever.
