# After a refusal and a pause, a person was asked for ever

## How it showed

The fix of [refusal-kept-over-pause](refusal-kept-over-pause.md) caused it. Five rooms were refused, so a workflow booked three, and asked "keep booking 1?". After each answer it asked about a new booking.
A charge that the ledger refused, followed by a smaller one and an order, did the same. So did a question that quoted a refusal with a request id.

## Cause

A refused call is made again after an answer, and the later calls on its resources are undone first, since they could be the reason for another refusal. They then get new ids.
Nothing noticed that an answer had been of no use.

## Fix

Each SDK says which question of its run it asks. A run that has made refused calls again, and pauses with no more calls and questions than the last, has wasted an answer.
If it also got a refusal as before, then from there on the attempt's refused calls are repeated with the later calls in place.
If the service gives the very same refusal, nothing is undone, so the workflow commits. Otherwise all is undone and made again, as before.

A workflow that still gets no further, as when it quotes a request id, is parked after eight wasted answers. The reason says what to change. Both rules are from level 3.
A workflow with no refused call is never parked for this: a person may be mending one thing after another.

## Tests

`TestAQuestionMayQuoteTheBookingThatTookARefusedCallsPlace`, `TestAWorkflowWhoseQuestionChangesAfterEveryAnswerIsParked` and its counterparts in Python and TypeScript,
`TestAPersonMayMendOneRefusalAfterAnother`, `TestEveryMixOfCallsAndQuestionsCommitsIfNothingChanges`, and the mutant `refusal-always-undoes-later-calls`.

## Cost

The person is asked once more, and `Release` has a new field. A worker that does not set it is still asked for ever.

After a wasted answer, the workflow's own later call can hide a change by another program, if it causes the very same refusal: two more rooms do not make five while three are booked.
No workflow that quotes its booking could commit otherwise, since only the undo tells the two cases apart, and that changes the id. A read beneath a call has the same limit.

An approval's preview has [since](approved-after-a-refusal.md) been treated in the same way.

## The attempt to break it

Run on a node: a service that numbers its refusals, with 1, 3 and 12 questions. If the questions quote nothing, the workflow commits with no wasted answer.
If they quote only the later booking's id, it was parked after eight answers, since no two refusals are the same. That has been fixed since, as [numbered-refusal](numbered-refusal.md), which refines the rule above.
