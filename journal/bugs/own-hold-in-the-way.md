# A purchase was parked because its own hold had the seat

## How it showed

A venue gives one hold for a seat. Requests for the purchase went unanswered for longer than the hold's lifetime, and none arrived. The purchase was parked in doubt, though nobody else wanted the seat.

## Cause

A hold that the purchase may have used is not undone. The log counts a hold from its first request and allows for clocks, so the venue always still had it when the next was asked for. That refusal was taken as final.

## Fix

Such a refusal is not final until the old hold must have run out: a lifetime after its answer, and then another lifetime or two minutes, whichever is less. Until then the hold is asked for again, with pauses. A hold that is answered too late to be used is undone before the purchase has it.

## Tests

`TestAnUnansweredPurchaseIsNotParkedBecauseOfItsOwnHold`, `TestAnUnansweredPurchaseOutlastsAnOutageOfSeveralLifetimes` and `TestASeatIsBoughtOnceWhateverIsLost` in `internal/txn`.

## Cost

An unanswered purchase whose seat really is taken is parked that much later. One new field, at level 3.
