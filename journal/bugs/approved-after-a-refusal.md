# An effect that quoted the call after a refusal was never approved for good

**The fix below has been removed,** because [it could give wrong answers](repeat-in-place-hides-changes.md). The bug is now a part of [asked-again-after-a-refusal](asked-again-after-a-refusal.md), which is open.

## How it showed

Ten rooms were refused, so a workflow booked three, and asked for approval of an effect that quoted that booking. After each yes the booking had a new id, and after four the attempt aborted.
It is [asked-again-after-a-refusal](asked-again-after-a-refusal.md) with an approval in place of a pause.

## Cause

Only a pause could have a refused call repeated with the later calls in place.

## Fix

From level 3 an approval does too (`gateway/refusals.go`). A gateway starts that once making a refused call again has changed a reversible call's answer, and so the second yes commits.
The gateway that adopts a submitted workflow does not know the earlier answers, so there the log starts it after the third yes, when the attempt may ask for only one more.

## Tests

`TestAnApprovedEffectMayQuoteTheBookingThatTookARefusedCallsPlace` in `internal/gateway`, for three wordings, run directly and submitted, and with a refusal that is lifted meanwhile.

## Cost

The person is asked twice, or up to four times for a submitted workflow. From then on the run's own later call can hide a change by another program, as after a wasted answer.

## The attempt to break it

A tester tried a yield and then a decline, and found [stale-buried-refusal](stale-buried-refusal.md).

## Who found it

A developer found it, while fixing or attacking related code.
