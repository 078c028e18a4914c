# no-is-asked-again: a person who says no is asked again, if a read has a request id

This bug is open.

## How it showed

A tester of waits found it. A workflow read a quote that had a request id, read a customer, opened an order, and asked "confirm order 1?". On a no it raised.
The person was asked eight times, about a new order each time, and the workflow was parked. Every order was cancelled.

## Cause

The check of the decline finds that the quote differs, and in the same pass undoes the order so as to read the customer again. The repair then opens a new order, and asks about that.
The wait makes the gateway forget its passes, so the pass that would spare the quote never comes.

## What was tried

In commit af53f2b0 a pass first repeated the reads that need no undo, and undid nothing if one of those had changed. A read that was made after the wait needed no repeat if all the other answers were from before it.
That cured this bug, but it rested on the rule of [decline-on-one-outside-read](decline-on-one-outside-read.md), and was undone with that rule, which had caused a wrong commit and two hangs.

Meanwhile, leave the order's id out of the question.

## Tests

`TestAPersonWhoseAnswerEndsAWorkflowIsNotAskedAgainThoughAReadHasARequestID`, in `internal/gateway`, is expected to fail.

## The attempt to break it

The finder's script passed in all three cases. The person was also asked only once when a quote with a request id was combined with a busy record. But the person is still asked eight times, and the workflow is parked, if the read beneath the order shows a version that the order's cancellation raises, or if the function also reads a record that other workflows keep writing (no-is-asked-again-after-the-check). Both cases ended after one question at commit 636fcb2f.
