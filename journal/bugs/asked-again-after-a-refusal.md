# After a refusal and a pause, a person was asked for ever

**Closed** by [attended requests](../attended-approvals.md), if the person answers the repeated request promptly. What follows is from before that.

## How it showed

**Open.** The fix of [refusal-kept-over-pause](refusal-kept-over-pause.md) caused it. Five rooms were refused, so a workflow booked three, and asked "keep booking 1?". After each answer it asked about a new booking.
A charge that the ledger refused, followed by a smaller one and an order, did the same. So did a question that quoted a refusal with a request id.

It now ends visibly, with all its calls undone, but it does not commit. The same goes for an effect that needs approval and quotes the booking.
A tester of waits found that a run which needs approval also ends so if the booking has a fresh request id in its arguments, though nothing quotes it.

## Cause

A refused call is made again after an answer, and the later calls on its resources are undone first, since they could be the reason for another refusal. They then get new ids.
Nothing noticed that an answer had been of no use.

## Fix

None is possible that is always right. While the later booking stands, no request shows what the refused call would get without it: two more rooms do not make five while three are booked.
Only the undo tells, and that changes the id. To repeat the call with the booking in place was tried in three forms, and [committed on refusals that no longer held](repeat-in-place-hides-changes.md). It has been removed.

What remains is the bound, from level 3. Each SDK says which question of its run it asks. A run that pauses with no more calls and questions than the last has wasted an answer.
After eight of those with no progress the workflow is parked. An attempt that needs approval aborts after four yeses. Both errors name the two ways out: leave the id out, or ask with a read and make only the call that will be accepted.

## Tests

Expected to fail: `TestAQuestionMayQuoteTheBookingThatTookARefusedCallsPlace` in `internal/node`, and `TestAnApprovedEffectMayQuoteTheBookingThatTookARefusedCallsPlace` in `internal/gateway`.

For the bound: `TestAWorkflowThatQuotesTheBookingAfterARefusalIsParkedAndToldWhatToChange`, `TestAnEffectThatQuotesTheBookingAfterARefusalEndsWithAnErrorWhoseAdviceWorks`,
`TestAWorkflowWhoseQuestionChangesAfterEveryAnswerIsParked` and its counterparts in Python and TypeScript, `TestAPersonMayMendOneRefusalAfterAnother`, and `TestEveryMixOfCallsAndQuestionsCommitsIfNothingChanges`.
The last showed that a workflow with two questions, and its refused call between them, kept clearing the count. Now only progress does.

## Cost

`Release` has a new field. A worker that does not set it is still asked for ever.

## The attempt to break it

A tester confirmed that both expected failures fail for the stated reason. The bug is wider than the README says. 263 of the 2,401 mixes are parked, and in some of them the refusal is on another resource than the quoted call. An approved workflow also aborts if the call after the refusal has a fresh request id, although it quotes no id.
