# A paused workflow was parked if its refusal was never the same twice

**The fix below has been removed,** because [it could give wrong answers](repeat-in-place-hides-changes.md). The bug is now a part of [asked-again-after-a-refusal](asked-again-after-a-refusal.md), which is open.

## How it showed

A booking was refused with a request id. The workflow made a smaller one, and asked a person about that booking's id. After each answer it was asked about a new id, and
after eight it was parked. The same happened with a refusal such as "only 5 left", which reads "only 2 left" while the smaller booking stands.

## Cause

Since [refusal-kept-over-pause](refusal-kept-over-pause.md) was fixed, a refused call is made again after a pause, which first undoes the later calls on its resources.
[The rule that ends that](asked-again-after-a-refusal.md) repeated the call with those in place, and needed the very refusal that it had got without them.

## Fix

Once an answer has been wasted and the same call has been refused again, the refusal is treated as a buried read is (`gateway/refusals.go`). The call is repeated in place before the pause and after it, and those two results are compared.
If they differ, it is repeated once more at once, and the words that differ between those two consecutive requests are left out. Any other difference undoes the later calls, as before.

The run is told the refusal that it had before the pause, and never a repeat's, which may show its own later booking. So a question may now quote the refusal's request id too.

## Tests

`TestAQuestionMayQuoteABookingThatFollowsANumberedRefusal` in `internal/node`. `TestABuriedRefusalStandsOnlyWhileItIsTrue` in `internal/gateway` has four wordings, and adds or takes rooms before each answer in turn.

`TestAWorkflowWhoseQuestionChangesAfterEveryAnswerIsParked` quoted the request id, and such a workflow now commits. Its question now quotes a count of its runs as well, and its expectations are unchanged.

## Cost

After a wasted answer, each such call costs up to three requests for each pause. The pause waits for one of them, for `retry_timeout` if the service is down.

A number that another program changes between two consecutive requests cannot be told from a request id. The workflow then keeps that number from before its pause. It would have been out of date by the commit in any case.

## The attempt to break it

A tester tried 21 wordings and timings, and found [repeat-in-place-hides-changes](repeat-in-place-hides-changes.md).

## Who found it

A developer found it, while fixing or attacking related code.
