# A paused workflow whose question quoted a reservation was asked for ever

## How it showed

A tester of the core found it, with real processes. Another workflow read the resource during each wait, so the reservation was undone and made again with a new id. After 40 answers the workflow was still asking, with no reason shown.

## Cause

An answer counted as wasted only if its run had made refused calls again.

## Fix

Every answer after which the workflow gets no further counts, and eight in a row park it. The reason says what to keep out of questions. It cannot be made to commit, for the reason in [approved-on-a-busy-record](approved-on-a-busy-record.md): a workflow that waits for a person holds up nobody.

## Tests

`TestAQuestionThatChangesAfterEveryAnswerEndsVisibly`.

## Cost

A workflow whose question changes eight times in a row is parked, though a ninth answer might have counted. An operator can retry it.

## The attempt to break it

The finder's script passed. Sound workflows were not parked, with or without a home: 20 different questions, 20 equal ones, 14 with a reader of their reservations during each wait, and 12 with fewer calls in each run. A question that quotes the time was parked after eight answers.
