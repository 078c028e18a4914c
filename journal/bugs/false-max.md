# false-max

## How it showed

A ledger had a ceiling of 100, and its credit tool said `max = inf`. One workflow's credit took the room that another's pending debit had made, and committed. The other aborted, its refund was refused, and its customer stayed charged.

## Cause

Entries of opposite signs ran side by side whenever the declared bounds allowed it. An accepted entry does not show the ledger's bound, so the first sign of a hidden one was the refused undo. A false `min` did the same.

## Fix

From level 3, debits and credits on one account take turns by default, as they did under a finite `max`. The ledger then holds each entry against its true bounds, whatever `min` and `max` say.
They run side by side only on the user's word about the ledger itself: `exact_bounds`, or `never_refuses_undo`. If that word is false, the old defence remains: Sluice stops believing it at the first refused undo.

## Tests

`TestKnownLimitACreditCommitsOnAPendingDebitUnderAFalseMax` passes as it was written. `TestADebitWaitsForAPendingCreditUnlessTheBoundsAreVouchedFor` is the other direction. A quarter of the simulator's fresh seeds take turns.
The budget in `cmd/sluice/testdata/upgrade.toml` provokes the difference between levels 2 and 3.

Existing tests that changed: those of `account_test.go`, `room_test.go`, `ledger_test.go` and one of `decline_test.go` in `internal/gateway` now declare `exact_bounds`, and the scripts of `internal/txn` send the matching flag.
They test entries that run side by side, and their expectations are unchanged.

## Cost

On an account that has neither word, a debit waits for other workflows' unsettled credits and the reverse, and two transfers in opposite directions can end in `DEADLOCK`, which the SDKs try again.
That begins at `sluice upgrade finish`, also for a stored configuration. Entries of one sign still run side by side. `PendingCall` has a new field.

## The attempt to break it

It was read, and not run with new cases. The rule is gated on level 3, and an entry that an older gateway logged has no flag, so it takes turns, which is the safe side.
The tests that gained `exact_bounds` have ledgers whose bounds are the declared ones.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
