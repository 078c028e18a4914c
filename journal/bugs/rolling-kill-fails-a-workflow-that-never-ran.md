# rolling-kill-fails-a-workflow-that-never-ran: a deploy failed a workflow for good

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

Idle workers were killed one a second. A workflow was granted to five dead ones, and failed.

## Cause

A Take outlived its connection, and each grant that ended with a lease was a loss.

## Fix

A closed connection ends its Take and the grants that were not passed on. After a loss, only a worker that has just asked gets the submission (W28). [The design](../one-check-of-an-id.md) has the options.

## Test

The script `submission_is_granted_to_dead_workers`, and `TestAWorkerWhoseConnectionHasClosedCostsNoAttempt`.

## Cost

After a loss, each idle worker that offers the name sends one more Take. A machine that dies in silence can still cost a workflow one attempt.

**The attempt to break it,** by a model that had not written it. Reran its script, and also froze the workers in place of killing them. The workflow committed after one run.
