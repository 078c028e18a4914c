# A spare hold that outlasts its lifetime is never undone

It was a regression from 39154c70.

## How it showed

A venue kept holds for 60 s, and their declared `lifetime` was 6 s. A spare hold was never undone, and a later workflow committed on "sold out" with a place unsold. Nothing was parked or logged.
It took releases that failed for 3 s, or a renewal that took 2.5 s, or only a `clock_error` of over a third of the lifetime. It showed in four of four runs at 1a568505, and in none of four at 31b9ab33. A run with an exact `lifetime` passed.

It also explains the five holds that [the outside check](../outside-check.md#the-whole-run-at-ae6320c9) found without an undo. Each had less than `clock_error` left when it was replaced.

## Cause

`addSpareUndo` in `internal/txn/outbox/linger.go` stopped the undo at the hold's declared end less `clock_error`, even if it named the hold's own id and would have been safe later.

## Fix

To go on sending any undo that quotes the hold's answer would let [a late undo release a neighbour's seat](late-undo-releases-a-neighbours-seat.md), since `{@result.id}` and `{@result.seat}` look alike to Sluice.
So a tool with a `lifetime` must now state `late_undo`: `"send"`, `"skip"` or `"park"`. A stored configuration that says nothing parks. Only the relay reads the statement (`relay/hold.go`).

The outbox drops no undo (`txn/outbox/spare.go`). If the undo of a spare hold needs an operator, is in the way of the next hold, or is unanswered when its hold must have run out, the orderer takes it over.
It is then an ordinary effect with the renewal's key, and is owed on no resource, so [others' waiting stays bounded](failing-spare-undo-closes-the-hall.md).

## Tests

`TestAHoldThatIsReplacedJustBeforeItsEndIsUndone` in `internal/txn` has the course of the outside check's five holds, and fails without the fix. `TestASpareHoldThatOutlastsItsLifetimeIsUndone` has the failing releases.
The other tests in `internal/txn/late_undo_test.go`, and `TestALateUndoIsSentLeftOrParkedAsItsToolSays` in `internal/gateway/relay`, cover the three statements, refusals and the key.
After the fix, the outside check's trial `holds` was run once with seed 879312336 and once with the fresh seed 2990826398. Neither run had a violation.

## Cost

A new configuration needs one more key for each tool that expires. An upgraded cluster parks late undos until it has that. The refused undo of a spare hold is parked, where it used to be dropped.
If a hold is replaced late, others may wait for its undo for a third of a `lifetime`. After that they can still be refused a seat that a venue keeps beyond its `lifetime`, while the undo fails.
An undo that is taken over for a purchase from before a restore is parked in doubt. There are new fields in the log, and a new kind of return from a home, all at level 3.

## Who found it

A tester found it.

## The attempt to break it

A tester ran five loads of 30 s with holds of 3 s and 60% of releases failing. They covered `"send"`, `"skip"` and `"park"`, a home, killed nodes and a restore.
No node crashed, nothing stayed owed, no hold was undone twice, and no used hold was undone. In the load with no failing purchases, all 372 holds were used or undone. A rolling upgrade from 1ecd375 behaved as the changelog says.
The fix brought two narrow regressions with `"skip"`, [skipped-undo-outlasts-the-patience](skipped-undo-outlasts-the-patience.md) and [given-up-hold-forgets-raised-lifetime](given-up-hold-forgets-raised-lifetime.md), which have since been fixed.
