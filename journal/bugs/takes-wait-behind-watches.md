# After a change of leader, workers waited behind every caller

**Fixed,** before any release. A tester of [the rule for starting work](../starting-work.md) found it by reading.

## How it showed

A gateway with 2,000 Watches and two Takes of one worker connected anew. The worker's second Take, for no slots, left first, and its first was not among the next thousand commands.
Watches are sent again at 10,000 a second. So with 100,000 callers on a gateway, a worker whose Take or its reply had been lost would get no work for 10 s. One that was stopping could be granted more.

## Cause

A call counted as a Watch if it was a command that only waits. So is a Take for some slots.

## Fix

A call says whether it is a Watch. A Take keeps its place among the other commands.

## Test

`TestANewConnectionGetsItsTakesAtOnceAndInOrder`.
