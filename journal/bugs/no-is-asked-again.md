# no-is-asked-again: a person who says no is asked again, if a read has a request id

## How it showed

A tester of waits found it. A workflow read a quote that had a request id, read a customer, opened an order, and asked "confirm order 1?". On a no it raised.
The person was asked eight times, about a new order each time, and the workflow was parked. Every order was cancelled.

## Cause

The check of the decline finds that the quote differs, and in the same pass undoes the order so as to read the customer again. The repair then opens a new order, and asks about that.
The wait makes the gateway forget its passes, so the pass that would spare the quote never comes.

## Fix

A pass first repeats the reads that need no undo, and undoes nothing if one of those has changed. The repair then has the same order and the same question, whose answer is known.
The next pass spares the quote, which is now the last answer, and [makes no call again](decline-commits-on-its-own-undo.md).

## Tests

`TestAPersonWhoseAnswerEndsAWorkflowIsNotAskedAgainThoughAReadHasARequestID`, in `internal/gateway`.

## Cost

None.

## The attempt to break it

With a request id or a clock in a read, before or after the order, and with a busy record, the person was asked once and the function's own error came back, where the old code asked eight times. At protocol level 2 a question that quotes a call on top of a read is still put again without end, as before the fix.
