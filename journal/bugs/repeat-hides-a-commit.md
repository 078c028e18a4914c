# A refused call's repeat in place could hide another workflow's commit

**No call is repeated in place [any longer](repeat-in-place-hides-changes.md),** so the fix below has gone too. Its test is now `TestARefusedCallThatIsMadeAgainSeesAnotherWorkflowsCommit`.

## How it showed

It was found by reading, and then run. Ten rooms were refused, so a workflow booked three and paused, and wasted an answer. Just after its next adoption, another workflow gave two rooms back, with a call that commutes.
The repeat was refused because of the workflow's own three, so it was told no, although in the serial order ten rooms were free. The fix of [asked-again-after-a-refusal](asked-again-after-a-refusal.md) had caused it.

## Cause

A refused call keeps other workflows out, but adoption drops it. Until the repeat, nothing kept out the calls that commute with the later ones.

## Fix

The log turns a repeat in place down if its resources have changed since the wait ended. The later calls are then undone, and the call is made as usual.

## Tests

`TestARepeatInPlaceHidesNoOtherWorkflowsCommit` in `internal/gateway`. `TestEveryMixOfCallsAndQuestionsCommitsIfNothingChanges` declared a tool to commute without `undo_commutes` and `answer_commutes`, which had no effect. It now has both.

## Cost

`LogCall` has a new field. A run that takes longer than `record_memory` to reach the refused call may waste another answer.

## The attempt to break it

A tester ran 1,411 commuting commits against 3,867 repeats in place, which held.

## Who found it

A developer found it, while fixing or attacking related code.
