# paused-memory: paused workflows are bounded in number, and not in bytes

## How it showed

**Open.** One token's 40,000 submitted workflows each paused with a question of 64 KiB, and kept 2.5 GiB in every replica's memory. The chart gives a replica 2 GiB.
By reading, the reversible calls of attempts that the log has open, and the keys of recorded steps, add up in the same way. Nothing is lost, and no answer is wrong. Replicas that have run out need more memory to start again.

## Cause

The log bounds how many submissions and open attempts there are, and how large each can be. Nothing bounds the product, and all of these rows are in memory.

## Fix

None yet, and none was built. The fix of [token-memory](token-memory.md) does not carry over. Every replica must refuse the same command, so no bound in the log can follow from one machine's memory,
and a fixed one would refuse on large machines what the documents allow. To refuse a pause would also undo calls that are promised to stand.
So it needs a setting, or rows that spill to disk. Meanwhile, keep questions small, lower `max_arguments` and `max_calls` where tokens are not trusted, and watch the replicas' memory.

## Tests

`TestOneOwnersPausedWorkflowsFitInAReplicasMemory`, which is expected to fail.

## Cost

None.
