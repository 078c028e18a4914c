# A person who said no was asked again, if a read had a request id

## How it showed

A tester of waits found it. A workflow read a quote that had a request id, read a customer, opened an order, and asked "confirm order 1?". On a no it raised.
The person was asked eight times, about a new order each time, and the workflow was parked.

## Cause

The check of the decline found that the quote differed, and in the same pass undid the order so as to read the customer again. The repair then opened a new order, and asked about that.

## Fix

A pass first repeats the reads that need no undo, and undoes nothing if one of those has changed. And a read that was made after the wait needs no repeat if all the other answers
are from before it, by the rule of [decline-on-one-outside-read](decline-on-one-outside-read.md).

## Tests

`TestAPersonWhoseAnswerEndsAWorkflowIsNotAskedAgainThoughAReadHasARequestID` in `internal/gateway`.

## Cost

A decline whose read has changed may take one more pass.
