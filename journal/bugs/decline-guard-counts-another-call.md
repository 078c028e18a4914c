# decline-guard-counts-another-call: a second order was taken for the first, which the check had cancelled

## How it showed

A tester of recent fixes found it. A function looped over two orders, and gave up on the first. Its next run skipped that one, opened the second, and committed "all your orders are placed".

## Cause

The first form of [the guard](decline-commits-past-the-guard.md) counted calls by their tool.

## Fix

A run that may have seen the trace commits only if a call with the same tool and the same arguments stands.

## Tests

`TestNoRunEndsOnTheTraceOfItsDeclinesCheck` in `internal/gateway`, and the finder's script. `TestARepairedDeclineMayCommitWithAnotherCall` shows that a run which can have seen no trace is free.

## Cost

Such a run fails if its call has a fresh request id. `TestARunThatMakesTheUndoneCallAgainMayCommit` had one, and no longer has.

## The attempt to break it

The finder's cases hold. The stricter rule fails a run that rightly gives the call other arguments, if it has the same refusal as its first run or reads on top of its new call; both committed before.
