# decline-commits-on-its-repairs-undo: a function committed on an order that the repair after its check had cancelled

## How it showed

A tester of recent fixes found it. A function got a quote with a request id, looked for order 1, opened it under that quote, and raised. The second run had a new quote, so its call replaced the order. The third found the cancelled order, and committed with a mail. There was no rival and no fault.

## Cause

The first form of [the guard](decline-commits-past-the-guard.md) noted only the undos of the pass itself.

## Fix

It now notes every call that stands when a pass begins, and asks later whether that call is gone, whatever undid it.

## Tests

`TestNoRunCommitsOnTheTraceOfACallThatTheRepairAfterACheckHasReplaced` in `internal/gateway`, and the finder's script.

## Cost

None beyond the guard's.

## The attempt to break it

The finder's cases no longer commit. But a function that looks for its order again after opening it commits on the check's undo, which the commit before stopped; and a run that rightly replaces its call after a real change of price now fails for good if it then reads its cart.
