# resolved-hold-forgets-a-lifetime-raised-and-lowered: a hold outlasted both the lifetimes that Sluice knew of

## How it showed

**Open.** A tester of recent fixes found it, as a gap in the fix of [resolved-hold-forgets-raised-lifetime](resolved-hold-forgets-raised-lifetime.md). With `late_undo = "skip"`, a hold's lifetime was raised while its call was being resent, and the hold was made with the longer one.
Its answer was lost, the lifetime was lowered again, and an operator resolved the call as done. The undo was skipped, and the next workflow was let in after the short lifetime, and committed on "taken".

## Cause

A hold's latest end goes by the longer of two lifetimes: its tool's when the call was logged, and when it was answered. The log does not keep those in between.

## What is left to try

The log could keep each lowered lifetime with its version, as it does a raised `key_lifetime`. That has not been tried. Until then, lower a `lifetime` only while no call of that hold is parked or being resent.

## Tests

`TestALifetimeThatIsRaisedAndLowered` in internal/lab/repro is expected to fail. It depends on timing, since a slow machine lets the hold run out.
