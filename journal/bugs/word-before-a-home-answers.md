# A resend or a resolve was accepted, and then dropped by a restored home

## How it showed

All groups were restored, and an operator ran `sluice resend`, or resolved an effect that the backup listed as parked, before a home had answered. The command succeeded, and
the effect was then parked again. Nothing was sent twice. It was suspected from reading the code, and a developer confirmed it with the tests below.

## Cause

A home starts a new round for each parked effect when it takes a `RESTORED`, and drops a decision about an older round. The orderer still listed the older round.
And a restored home asks for a second `RESTORED` of its own, which withheld again what a `RESEND` had let go after the first.

## Fix

From level 3 a home returns `DOUBTED` after all that it has parked for a `RESTORED`. Until then the orderer refuses to resolve that home's effects, with a retryable error that names the home.
It refuses a `RESEND` while any home has returned neither that nor its `RECOVERED` since the orderer's restore (`Unsettled` in `internal/txn/dispatch/restore.go`).

A decision that the orderer takes before it hears that a home was lost can still come back as a parked effect, like any other that was under way at the loss. The orderer cannot tell such a home from a slow one.

## Tests

`TestAResendIsRefusedUntilEveryRestoredHomeHasAnswered` and `TestAResolveIsRefusedUntilItsHomeHasListedItsEffectsAnew` in `internal/txn`.

## Cost

One new kind of item and three new fields, at level 3. After a restore, a home that stays down keeps `resend` from being used, as it already keeps workflows from starting.

## The attempt to break it

Restored an orderer and two homes three times, with one home 8 s late and twice a replica killed, and ran resend and resolve in a loop. They were refused until the home had answered; all 30 accepted give-ups stood, and all 30 mails went under one key each.

## Who found it

A tester of the operator's tools suspected it, and a developer showed it.
