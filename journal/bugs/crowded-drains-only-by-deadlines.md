# crowded-drains-only-by-deadlines: workflows wait in a long queue until their deadlines, and are not refused

**Open.** A model that ran the outside check saw it, and that check excused it until [its rules were made strict](../strict-checks.md).

**How it shows.** With the seed 636453 and a minute of faults, on five busy cores, 571 of the 9,144 workflows of `crowded` ended at their deadline of 90 s, all of them over 30 s after the last fault.
About 30 committed in each second meanwhile, and one caller ended with `OVERLOADED`. In two runs of `rates` it was 442 of 4,079, and 909 of 4,706 with less CPU. `DEADLINE` is a final error. No other rule was broken.

**The cause,** as far as it is known. Both trials offer more than their busiest resource can take, and `repair_queue` bounds only the queues of records and databases.
In the simulator, with no fault, 500 workflows that read and overwrite one record all commit, and none meets a deadline. Once they also make a reversible call on one opaque resource, some do.
In `rates` the bank took 53 of its 55 requests a second until the end, and the oldest 1,000 attempts waited for many different things, most often their own undos. We found no single holder that hung. The waits of `crowded` were not listed.

**What was tried.** No fix. One would give opaque resources and services' rates an expected wait, and refuse new workflows by it before their first reversible call. That changes logged decisions, and can refuse sound work.

**The test.** `TestACrowdIsRefusedBeforeItsDeadlines` in the simulator. The trials `crowded` and `rates` break B8, so a whole outside run fails.
