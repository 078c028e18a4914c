# convoy-behind-another-program: a reader that cannot win holds up its row

**Fixed,** from level 5. Found by a model that checked the cluster against its clients' record.

**How it showed.** Another program changed one row about four times a second. One attempt was repaired 37 times, and the other workflows on that row waited 13 s. That load was not run again. The script below shows the same wait.

**Cause.** Each stale verdict renewed the repair's claim, so the row's other users waited for all sixteen runs of each reader ahead of them. The claim was of no use, since other programs do not heed it.

**Fix.** A run that is stale three times although it has every claim is repaired once with none (P32). So those behind it wait for four of its runs.
To drop the claims for good would starve a search that workflows disturb too, because only verdicts show that.

**Test.** `reader_gives_way_to_another_program`.

**Cost.** Those who pass may make that one run stale. Several such readers still take their four runs one after another.

**The attempt to break it,** by a model that had not written it. Another program changed two rows for 7 s under one slow declining reader. Its answer was consistent, and adders took at most 1.1 s.
