# decline-guard-passes-a-replaced-call: a run committed on a count that included its own cancelled order

## How it showed

A tester of recent fixes found it. A function got a quote with a request id, opened an order under a fresh number, counted the orders and raised. Its next run replaced the order, counted two, and committed.
The same tester showed decline-guard-counts-an-older-call, in which a call from before an earlier pass was taken for the replacement.

## Cause

For [a run that was failed wrongly](decline-guard-fails-a-rightful-run.md), [the guard](decline-commits-past-the-guard.md) excused every answer that came after as many calls of the tool.

## Fix

That excuse is gone.

## Tests

`TestNoRunCommitsOnATraceThatItReadsAfterItsNewCall` in `internal/gateway`, and both of the finder's scripts.

## Cost

That other bug is open again.
