# old-worker-refuses-undo: a worker of the last release refused the undo of a newer worker's call

## How it showed

During a rolling upgrade of Python workers a workflow aborted, its undo went to an older worker and was parked, and the reservation stood. A tester of the SDKs' values found it.

## Cause

Since the fix of [unset-fields-become-set](unset-fields-become-set.md), a reversible call's logged arguments may have the member `$unset`. The older SDK refuses a member that is no parameter.

## Fix

The gateway takes that member out of each invocation for a worker that has not registered with `reads_unset`. The arguments still have all their defaults.

## Tests

`TestAnOlderWorkerIsNotGivenTheListOfUnsetFields` in internal/gateway/driver/workerdriver.

## Cost

The older worker sees those fields as set, as it always did.

## The attempt to break it

A second tester read the fix and saw no way to break it, but ran nothing against it.
