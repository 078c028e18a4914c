# decline-sees-its-own-undos: a decline cannot be validated if its own undos change its answers

**Closed** by [the rule for declines](../declines.md), which asks no opaque service again. What follows is from before that.

## How it showed

**Open.** A reviewer of [repair-never-ends](repair-never-ends.md) found it with random functions. A workflow read a statement, or a balance and its entries, then made a reversible call there, and gave up.
Nobody else was at work. After a few runs it ended with `OVERLOADED`, whose message quotes its reason and says that it could not be validated. No answer is wrong, and all its calls are undone. But each run can cost a fee.

## Cause

A decline with several answers that other programs can change must get the same answers twice. To repeat a read, the gateway undoes the run's later calls on that resource.
If the read lists undone calls, or the undo keeps a fee, the second answer always differs.

## Fix

The case with a fee has ended with its own error since the check [makes no call again](decline-commits-on-its-own-undo.md), and one read with a version number takes one repair. It is open if a later answer is new in each run too, or a question quotes the call.
There the gateway cannot tell the trace of its own undo from another program's entry, so to excuse the difference could confirm a reason that was never true.
Meanwhile, make the checks that can end a workflow before its first reversible call.

## Tests

`TestADeclineIsValidatedThoughItsOwnUndosChangeItsAnswers` and `TestAWorkflowEndsWithItsOwnErrorAfterANoThoughOneOfTwoReadsHasAVersion`, in `internal/gateway`, which are expected to fail.

## Cost

None.
