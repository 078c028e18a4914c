# paused-memory: paused workflows were bounded in number, and not in bytes

## How it showed

One token's 40,000 submitted workflows each paused with a question of 64 KiB, and kept 2.5 GiB in every replica's memory. The chart gives a replica 2 GiB.
By reading, the reversible calls of attempts that the log has open, and the keys of recorded steps, add up in the same way. Nothing is lost, and no answer is wrong. Replicas that have run out need more memory to start again.

## Cause

The log bounds how many submissions and open attempts there are, and how large each can be. Nothing bounds the product, and all of these rows are in memory.
Inputs and steps' results go to disk, but the first 100,000 also stayed in memory, whatever their size.

## Fix

From level 3 a question is stored as a step is. An input, a step or a question of over 2 KiB leaves memory once it is on disk. The rest must stay in memory, and has a bound.

Every replica must refuse the same command, so the bound cannot follow from one machine's memory, as that of [token-memory](token-memory.md) does. It is a setting, `max_kept_mib`, of 512 by default.
From level 3 the log counts the bytes of steps' keys, reversible calls with their results, and commands that wait, such as a seal that awaits approval (`txn/cluster/kept.go`).

At the bound, new workflows and submissions are `OVERLOADED`, and a submission that has never started is not granted. Without that last rule, 40,000 could be submitted first, and pause later.
Tokens share the bound as they do the other bounds of the cluster.

Workflows that have started can [still grow](started-workflows-grow.md) beyond the bound.

## Tests

`TestOneOwnersPausedWorkflowsFitInAReplicasMemory`, `TestOneOwnerCannotKeepAllOfTheReplicasMemory`, `TestOnlyNewWorkIsHeldBackWhileTheReplicasKeepTooMuch` and `TestLargeStepsAndQuestionsLeaveMemory`.
Every script of the state machine checks that a restarted replica has the same count, and that it ends at 0.

## Cost

A cluster whose workflows keep over 512 MiB must raise the setting. Without tokens, workflows that nobody answers can keep all new ones out, until they are answered or cancelled.
Large steps and questions are read from disk when they are needed. `Settings` and `Wait` each have a new field, and a question's text has a row of its own.

## The attempt to break it

Three real nodes ran submitted workflows with inputs, steps, reversible calls, questions and answers of up to 40 kB, some just around the 2 KiB at which they leave memory. Over three runs, about 9,900 workflows committed through 23 kills of one node, 25 emptied disks, about 300 backups (each of which forces a checkpoint) and three kills of all nodes at once. One run began on release 1ecd375, upgraded node by node, put one node back, and then finished the upgrade. Every question and result was exact, every hold that did not commit was undone, and no replica stopped. With max_kept_mib = 1, 5,406 submissions were refused and all the accepted ones ended. After a restore, the 25 parked workflows that were retried all committed with the right values. The replicas' memory was not measured, and tokens and homes were not used. The new bound did break a promise: an attempt that had begun below it, and had only read, written records or run steps, was aborted as OVERLOADED at its commit (kept-bound-aborts-begun-attempts).

## Who found it

A developer found it, while fixing or attacking related code.
