# A hold that was made again was counted with an earlier lifetime

## How it showed

A tester of the operator's tools found it, with real processes. A venue shortened its holds, and the operator lowered `lifetime` beforehand. A committed purchase that waited behind a mail got a new, short hold. It was sent after that had expired, and was refused.

## Cause

The outbox used the lifetime of the workflow's own hold for every renewal.

## Fix

A renewal's report has the lifetime in the relay's latest configuration, and the outbox goes on with the lesser.

## Tests

The script `renewed_hold_has_the_present_lifetime`, and `TestARenewalWhoseAnswerLacksItsIDGivesThePurchaseNoHold` for the report.

## Cost

A result has a new field.

## The attempt to break it

The finder's script passed with and without a home. The purchase left with 2 to 3 seconds still on its shortened hold.
