# abort-unheard-starts-again: an aborted workflow charged again and committed

## How it showed

A tester of the core found it. `sluice abort` of a running submitted workflow said "aborted", and the workflow was refunded.
If its function next paused, or its worker had died or was stopping, the workflow started again, charged and committed.

## Cause

Unless the attempt was detached, the log left it to the worker to fail the submission. A worker hears of an abort only at its next call or commit.

## Fix

From protocol level 3, an abort that has no grant fails the submission of any attempt that has one. Every SDK sends its own aborts with the grant.
If the attempt awaits a verdict, the submission fails when the verdict comes and is no commit.

## Tests

`TestAnOperatorsAbortFailsASubmissionWhoseWorkerNeverHears`, in `internal/txn`.

## Cost

A change of rule, behind level 3.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. That covers a worker that lives, one that pauses at once or after 4 s, and one that has died. A reading of the three SDKs, in this release and the last, found no abort of a worker's own that lacks its grant.
