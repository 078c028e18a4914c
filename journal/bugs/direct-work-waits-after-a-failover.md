# direct-work-waits-after-a-failover: a workflow of one call does not commit for 30 s, while thousands of others do

Found by [the trial `rush_failover`](../rush.md), in three of eight runs. Its probe is a direct workflow with 5 s to commit.

**How it was isolated.** A copy of the trial had only failovers, each with a kill of the lane's relay 6 s later. It probed all the while, logged what each probe waited for, and dumped the gateways' goroutines whenever commits stalled. There were three causes.

| the probe waited for | cause | fix |
| --- | --- | --- |
| `(room at) (lane) db`, or was refused at once, with 0 ms of seals waiting | The stalled lane had turned thousands of submissions away, and called them back one turn at a time. Newer submissions passed that overflow, and kept the lane busy. Direct workflows joined its end | A submission that the lane would take if it were new is called at once, and waits in its line (W30) |
| `(lane) db`, until its deadline | The backlog's seals were all older | Direct seals share the eighth of a window that is kept for those which pass (P18) |
| `(recovery of) db`, for 10 to 15 s, with the database well | After a fold had failed, half of its 256 intents might not fold. No script takes a table with `held` units, so those went a statement at a time: 10 a second over links of 3 ms. A new relay's first fold always fails if its predecessor has decided anything. So did one that began with a pass which cannot fold | If only the first intent cannot fold, only that is barred. On such tables any other failure halves the fold, down to 16, and a fold may be as short as one intent |

We first took the third for a session that waited for the frozen primary, because it lasted about 10 s each time.

**What it gained.** These are whole trials on four cores of a machine whose load was 50 to 140. The three fixes were not timed apart.

| build | seed | seconds until a probe committed, after each failover |
| --- | --- | --- |
| before | 891665 | **over 30,** 2.6, **over 30** |
| before, again | 891665 | 3.5, 18.9, **over 30** |
| after | 891665 | 18.0, 2.7, 10.2, 5.3 |
| after | 755408 | 3.6, 1.5, 0.4 |

**What is left.** A batch that begins with an intent which cannot fold still goes a statement at a time until its time is up, which took 0.4 to 3 s there. A lane that is really behind still refuses direct workflows.

**Tests.** `TestADirectWorkflowDoesNotWaitForTheSubmissionsThatAStalledLaneHasTurnedAway`, `TestAFewDirectSealsPassTheSubmittedOnesThatWaitForALane` and `TestFewIntentsOnHeldRowsAreKeptFromFoldingByAnother`.

**The attempt to break it.** Direct seals could pass for ever. In a script, a lane with a window of 8 decided one intent at a time, and twelve callers each sent their next workflow at once. A submitted seal got no room in 100 turns, and beside eight callers it did.
They now pass only while the lane has a submitted intent: `TestDirectSealsDoNotPassASubmittedOneForEver`. To bound the direct intents would need a count, and would leave them only an eighth of the lane. `rush_failover` was not run again.
The calls that take no turn, and the halving of folds, were only read. Nothing was found there.
