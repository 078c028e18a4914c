# A workflow was refused because of another in its batch

## How it showed

Two puts of a new key were in one batch. The second was refused for good by a trigger on INSERT, though it was an update. In separate batches both committed.

## Cause

A pipelined plan rests on a guess at which rows exist, made before the batch. An error from such a plan was believed.

## Fix

Only the stepper refuses. After any error that could end in a refusal, the plan is dropped and the intent is applied stepwise.

## Tests

`TestPGEdgeWrongGuessRefusesNobody`.

## Cost

A refused workflow is tried twice, which takes a few more round trips in the lane.
