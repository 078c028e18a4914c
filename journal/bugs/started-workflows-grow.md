# started-workflows-grow: workflows that have started can outgrow `max_kept_mib`

**Closed by rule W9:** at twice the bound only the oldest attempt grows. See [delays and memory](../delays-and-memory.md). The rest is as it stood at level 3.

## How it showed

**Open.** It is what the fix of [paused-memory](paused-memory.md) leaves, and its author found it by reading. Tens of thousands of submitted workflows start while they keep little.
Each then records thousands of steps, or makes large reversible calls and pauses. Nothing is lost, and no answer is wrong, but replicas that have run out of memory need more to start again.

## Cause

The bound stops only new work, and the log cannot know how large a workflow will be.

## Fix

None. To refuse a later call would undo the earlier ones, and to drop a step could have a person asked the same thing for ever. To set aside the most that a workflow may keep, which is 80 MiB by default, would let only a few start.
What is left is to store pending calls and the keys of steps on disk. That has not been tried. It would have to cover a call's arguments and its result, and the seals that wait: the keys alone are at most 128 KiB of a workflow's 80 MiB.
Meanwhile, lower `max_arguments` and `max_calls` where tokens are not trusted.

## Tests

`TestWorkflowsThatHaveStartedStayNearTheBound`, which is expected to fail.

## Cost

None.
