# decline-guard-fails-a-rightful-run: a workflow failed for good though its price had really dropped

## How it showed

A tester of recent fixes found it. A function read a price, added a line, read its total and raised. The price dropped, the next run added another line and read another total, and was refused its commit. So was a run that met the same refusal as the first.

## Cause

The second form of [the guard](decline-commits-past-the-guard.md) took every new answer and every refusal on those resources for a trace.

## Fix

A refusal that the first run had is none. And a run that has made as many calls of the tool before its first new answer there has chosen them without seeing a trace, so it may commit.

## Tests

`TestARepairedDeclineMayCommitOnWhatItReadsAfterItsNewCall` in `internal/gateway`, and the finder's script.

## Cost

None.
