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

## The attempt to break it

The simulator now has holds that expire, in the seeds from 7·10^12 on (`internal/lab/sim/holds.go`). With this fix taken out, one of the first 150 seeds fails. With it, they found two more ways to park a purchase on its own hold, and both are fixed:

- **The old hold's undo was refused,** and the outbox went on as if the seat were free. A refusal is now not final after any undo that has failed (`TestAPurchaseIsNotParkedBecauseOfItsOwnHoldWhoseUndoWasRefused`). That takes one more field.
- **A renewal had gone on by itself, and was then waited for again.** The relay doubted its refusal, as it must a purchase's under another hold, and doubt is final (`TestARefusedResendOfARenewalIsNotInDoubt`).

Three seeds undid a hold that its purchase had used. In each, a proxy had sent the purchase twice, and passed on an answer that is declared to mean "no effect". That sign was therefore false.
Not believing it was tried, and fails `TestKnownLimitAPurchaseIsNeverSentIfItsHoldExpiresInAnOutage`, in which the same answers are true and only the undo frees the seat. So the sign is believed, and the simulator's proxy repeats no request for such a purchase or hold.

A tester had 139 releases refused, and no purchase was parked unsent.

## Who found it

A developer found it, while fixing or attacking related code.
