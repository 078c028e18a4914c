# operator-abort-starts-again: an aborted workflow charged and asked again

## How it showed

A tester of the core found it. `sluice abort` of a submitted workflow that waited for approval said "aborted". The workflow was refunded, and at once charged and asked again.

## Cause

Only a worker turned an operator's abort into the failure of its submission. An attempt that waits for a person has no worker, so its submission was tried again.

## Fix

From protocol level 3, an abort that has no grant and ends a detached attempt fails the submission. If the attempt awaits a verdict, that happens when the verdict comes and is no commit.
The rule now covers every attempt of a submission: see [abort-unheard-starts-again](abort-unheard-starts-again.md).

## Tests

`TestAnOperatorsAbortFailsASubmissionThatHasNoWorker`, in `internal/txn`.

## Cost

A change of rule, behind level 3.

## The attempt to break it

A submitted workflow that had charged was aborted while it waited for approval, while it was paused, while it ran, and just before it asked for approval. Each failed for good with one charge and one refund. But if its worker had just been killed, or its function went on to pause, it charged again and committed, which was reported as abort-unheard-starts-again.
