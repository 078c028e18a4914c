# A call that was listed and then parked kept its round

## How it showed

A tester of recent fixes found it, with real processes. An operator looked for a call that was listed while it was still being resent, and found no charge. A resend then made the charge, and the call was parked. The operator's `give-up` was accepted, so the charge was never refunded. A `retry` charged twice.

## Cause

The fix of [refund-waits](refund-waits.md) began a new round only when an operator stopped the resends, and not when the relay did.

## Fix

Parking a listed call starts a new round, whoever parks it. Calls are listed only from level 3.

## Tests

The script `overdue_call_is_parked_in_a_new_round`.

## Cost

None.

## The attempt to break it

The finder's give-up and retry stories passed with and without a home. The stale decision did not take effect, and the call stayed parked.
