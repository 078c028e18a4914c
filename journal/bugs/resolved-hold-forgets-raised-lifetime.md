# resolved-hold-forgets-raised-lifetime: a hold that an operator had resolved was counted with its old lifetime

## How it showed

A tester of recent fixes found it, as a gap in the fix of [pending-hold-forgets-raised-lifetime](pending-hold-forgets-raised-lifetime.md). With `late_undo = "skip"`, a hold was made after its lifetime had been raised from 6 s to 60 s, and its answer was lost.
An operator truthfully resolved it as done. Its undo was skipped, and the next workflow was let in after 6 s, was refused the seat, and committed on that.

## Cause

Only a relay's answer said what the tool's lifetime is now.

## Fix

From level 3 an operator's `done` says it too.

## Tests

`TestAHoldThatAnOperatorResolvesGoesByARaisedLifetime` in internal/txn.

## Cost

The command that resolves an effect has a new field. If the lifetime is raised after the hold was made and before it is resolved, others wait for the whole new one.

## The attempt to break it

A tester rebuilt the finder's case and compared it with the parent, for parked and overdue calls, with and without a home. The next workflow now waits for the raised lifetime and gets the seat, also after all replicas restart. An unchanged or lowered lifetime, an undo that is sent, and a renewed purchase that is resolved as done behave as before. If the lifetime is raised only after the hold was made, others now wait for the new one, which was 20 s where 6 s would do. If it is raised and then lowered again before the operator resolves the call, the next workflow can still commit on a false refusal, as at the parent (resolved-hold-forgets-a-lifetime-raised-and-lowered). The fix is better than its bug.
