# crowded-drains-only-by-deadlines: workflows wait in a long queue until their deadlines, and are not refused

**Fixed for opaque resources.** A service's rate is among [the open reports](../open-reports.md). A model that ran the outside check saw it, and that check excused it until [its rules were made strict](../strict-checks.md).

**How it shows.** With the seed 636453 and a minute of faults, on five busy cores, 571 of the 9,144 workflows of `crowded` ended at their deadline of 90 s, all of them over 30 s after the last fault.
About 30 committed in each second meanwhile, and one caller ended with `OVERLOADED`. In two runs of `rates` it was 442 of 4,079, and 909 of 4,706 with less CPU. `DEADLINE` is a final error. No other rule was broken.

**The cause,** as far as it is known. Both trials offer more than their busiest resource can take, and `repair_queue` bounds only the queues of records and databases.
In the simulator, with no fault, 500 workflows that read and overwrite one record all commit, and none meets a deadline. Once they also make a reversible call on one opaque resource, some do.
In `rates` the bank took 53 of its 55 requests a second until the end, and the oldest 1,000 attempts waited for many different things, most often their own undos. We found no single holder that hung. The waits of `crowded` were not listed.

**The fix.** In the simulator 358 attempts met their deadlines. Of those, 85% were waiting to make their first reversible call, and had waited for 8 of their 9 s. Most of the others had got their turn too late to use it.
So a first call that has waited in a crowd for half of its attempt's time, or 30 s, is turned away. It has nothing to undo. Its id gets a place in an obstacle's overflow, which calls it once the crowd has gone (P17).

An expected wait would refuse sooner, but a resource that a model holds has no steady turn, and one slow holder would then refuse sound work. Refusing at `repair_queue` would do so too, and each refusal of a direct workflow repeats its model's steps.

An id that had been called back was at first turned away after another 30 s, so a direct workflow with an hour's time could use up its attempts in three minutes. It now waits for half of its time. Never to turn it away would end it with `DEADLINE`, which is final.

**The tests.** `TestACrowdIsRefusedBeforeItsDeadlines` in the simulator, and `TestAWorkflowThatACrowdHasCalledBackWaitsForHalfOfItsTime`.

A tester read the longer wait for wrong answers, starvation and a difference at level 5, and found none.
