# numbered-refusal: a paused workflow is parked if its service numbers its refusals

**Open.** It is a side effect of another fix.

## How it showed

A booking is refused with a request id. The workflow makes a smaller one, and asks a person about that booking's id. After each answer it is asked about a new id, and
after eight it is parked. Nothing is lost or answered wrongly.

## Cause

Since [refusal-kept-over-pause](refusal-kept-over-pause.md) was fixed, a refused call is made again after a pause, which first undoes the later calls on its resources.
[The rule that ends that](asked-again-after-a-refusal.md) needs the very same refusal twice, and this service never gives it.

## Fix

None has been built. The earlier fix stays, because without it a workflow commits on a refusal that no longer holds. Keep the booking's id out of the question.

## Tests

`TestAQuestionMayQuoteABookingThatFollowsANumberedRefusal` in `internal/node`, which is expected to fail.

## Cost

None.
