# resolved-hold-forgets-a-lifetime-raised-and-lowered: a hold outlasted both the lifetimes that Sluice knew of

## How it showed

A tester of recent fixes found it, as a gap in the fix of [resolved-hold-forgets-raised-lifetime](resolved-hold-forgets-raised-lifetime.md). With `late_undo = "skip"`, a hold's lifetime was raised while its call was being resent, and the hold was made with the longer one.
Its answer was lost, the lifetime was lowered again, and an operator resolved the call as done. The undo was skipped, and the next workflow was let in after the short lifetime, and committed on "taken".

## Cause

A hold's latest end went by the longer of two lifetimes: its tool's when the call was logged, and when it was answered. The log did not keep those in between.

## Fix

From level 3 the configuration keeps each lifetime that a version lowers or drops, with that version. A hold's latest end goes by the longest one since its call's version,
whether a relay reports the hold, a relay reports its renewal in any home, or an operator resolves it. The list is in the configuration's row, so snapshots and backups have it.
It has at most eight entries for a tool. Beyond that the two oldest become one, which can only lengthen a wait.

## Tests

`TestALifetimeThatIsRaisedAndLowered` in internal/lab/repro is the finder's case. Its service's time-out and its second workflow's deadline are now long, so that a slow machine cannot fail it.
It still fails without the fix. In internal/txn, `TestAHoldThatAnOperatorResolvesGoesByALifetimeThatWasLoweredSince`, `TestTheUndoOfAPurchaseThatIsGivenUpGoesByALifetimeThatWasLoweredSince`
and `TestTheBoundOnLoweredLifetimesNeverShortensOne`. `TestTheAnswerToAHoldTellsALifetimeThatWasLoweredSinceItsVersion` in internal/gateway/relay.

## Cost

The configuration's row, the command that changes it and a renewal's report each have a new field. If a purchase's hold was first called before its lifetime was lowered,
others wait for the longer lifetime behind its spare holds, even those that were made afterwards. A lifetime that was lowered at level 2 is not known.

## The attempt to break it

A tester tried it on real processes, and found nothing. A keyed hold was made under a raised lifetime, and answered only after that had been lowered. The next workflow waited until the hold had run out,
also after twelve more lowerings, after a restart of the whole cluster, and after the tool had been dropped and brought back. At 8371b97a it was refused the seat, with and without the drop.
Renewals and homes were not tried. The fix is better than its bug.
