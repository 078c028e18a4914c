# A workflow was refused because of another in its batch

## How it showed

Two puts of a new key were in one batch. The second was refused for good by a trigger on INSERT, though it was an update. In separate batches both committed.

## Cause

A pipelined plan rests on a guess at which rows exist, made before the batch. An error from such a plan was believed.

## Fix

After an error, a plan that rests on a guess or runs the user's code is dropped, and the intent is applied stepwise. Only then is it refused.

## Tests

`TestPGEdgeWrongGuessRefusesNobody`.

## Cost

Such a workflow, if it is refused, is tried twice, which takes a few more round trips in the lane.

## The attempt to break it

This was read, and its test, which only lost its mark, was run. Nothing was found.

## Who found it

A reviewer of delivery found it at 1ecd375.
