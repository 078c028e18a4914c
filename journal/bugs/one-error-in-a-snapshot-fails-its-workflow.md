# one-error-in-a-snapshot-fails-its-workflow: one exception failed a workflow for good

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

A read raised once inside `tx.snapshot`, and its submitted workflow failed at its first start.

## Cause

A raised read was retryable only under a grant, and a snapshot has none.

## Fix

The gateway links a snapshot to its caller, and asks whether that is submitted. [The design](../one-check-of-an-id.md) has the options.

## Test

`TestAReadThatRaisesInASubmittedWorkflowsSnapshotMayBeRetried`.

## Cost

A snapshot's Begin waits for its caller's.

**The attempt to break it,** by a model that had not written it. Made a read in a snapshot raise every time. The caller can still catch that, and otherwise is retried without limit, as for its own read.
