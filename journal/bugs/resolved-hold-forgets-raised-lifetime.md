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

The command that resolves an effect has a new field.
