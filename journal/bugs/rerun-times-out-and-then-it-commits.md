# rerun-times-out-and-then-it-commits: a caller was told of an abort for an id that committed

**Fixed.** A model that was asked to break [the fixes of ids and stages](../one-check-of-an-id.md) found it.

## How it showed

After an unknown outcome the caller ran its id again, while the decider was still slow. At its time-out or its `give_up_after` it got `AbortedError`.

## Cause

The fix of [rerun-says-no-and-then-it-commits](rerun-says-no-and-then-it-commits.md) had a Begin wait for the verdict. An SDK whose Begin is unanswered cannot know that a commit is of its input, and had sent no commit of its own.

## Fix

A Begin no longer waits. Its answer has `id_undecided`, and the three SDKs then report an unknown outcome for an attempt that is left without one.
To have calls wait in the Begin's place was rejected, since an SDK of 0.3.0 that gave up there would report an abort.

## Test

The script `attempts_wait_for_their_ids_verdict`, and Python's `test_a_second_run_that_gives_up_before_the_firsts_verdict_has_an_unknown_outcome`. Go and TypeScript have no test of `id_undecided`.

## Cost

The second attempt runs its steps and its reversible calls, as in 0.3.0, and those calls are undone.
