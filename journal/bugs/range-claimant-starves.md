# range-claimant-starves: a slow workflow that reads a busy range is repaired for ever

**Fixed,** from protocol level 5.

The simulator found it, in seed 41858958277690 ([closing-seeds](../closing-seeds.md)). A model that reviewed the design traced it.
Two rivals add to a row without pause. w42 reads the range around it and charges an account. It was in its 16th run two minutes after the last fault.

## Cause

1. w42 gets its turn, and holds the rivals up for a second. That earns the range a rest of nine.
2. Its seal is invalid, only because a balance must be loaded.
3. `decide` has every invalid seal wait for the rest, and `AwaitRest` drops its claims.
4. The rivals write, so now it is truly stale. It repeats its charge, and the balance is unknown again.

No budget ever ran out, so the doubling on which progress rests (P1) never began.

## Fix

A rest puts off the next turn, and never ends one that is running. During a rest that turn's budget is not renewed. So it commits, or it overruns and the next is twice as long.

We did not take the narrower rule, that a seal which only needs a load keeps its turn. A run that reads a new record in its turn and finds that stale would starve in the same way, and the script shows that case.
The reviewer's trial skipped all of `StartBudget` during a rest. The further runs of a turn would then have earned no rest, so only the renewal is skipped.

A load could cost a turn in one more way. A seal that has waited for half of `record_memory` loads its records anew with no claim, so that a record's long queue can shorten.
A report that had waited out a long rest was treated alike. It paid its model with no claim, and then met the rest after another report's turn. Now a slow run with a wide read claims even so.

## Tests

The scripts `rest_does_not_end_a_turn`, `long_rest_is_followed_by_a_turn` and `turn_is_not_renewed_during_a_rest`. `level4_rest_ends_a_turn` plays the first under the old rule. The seed is in `foundBugs`, and still failed just before the fix.

## Cost

Writers wait until the turn's budget ends, where its first stale seal used to let them go. A second run that does not fit in what is left has paid its model in vain.

**The attempt to break it,** by a model that had not written it. Four slow reports of a table, each with a write in a second database, committed in 16 runs and 21 s beside four tireless writers. No writer waited over 0.8 s.
