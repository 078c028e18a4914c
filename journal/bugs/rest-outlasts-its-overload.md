# rest-outlasts-its-overload: four workflows wait for over a minute on an idle cluster

**Fixed.** Found by a model that ran the outside check's trial `sick`, with the seed 664322 on a busy host. It came with the fix of [unnamed-rows-convoy](unnamed-rows-convoy.md), and was never released.

**How it showed.** The trial did not drain in its 150 s. Four sealed attempts were waiting for "the rest of (unnamed rows of db)". They waited for about 120 s, of which the last 70 were on an idle cluster, and then all committed.

**Cause.** In the overload many runs were stale again and again, and claimed the unnamed rows. Each second in which they held a statement up earned nine of rest. A run that is stale a fifth time waits for the end of that rest, because a repair by name would most likely be in vain.
That guess was never revised. Once the overload was over, a repair by name would have committed at once.

**Fix** (P32, `txn/claims/unnamed_share.go`). A run waits at most for the rest that its own allowance would earn, which is 9 s for a quick one. It is then repaired by name, and its next wait may be twice as long.
So it still takes no claim during a rest, and a rest of ten minutes costs it six of its 16 stale verdicts.

**Considered, and not built.** To end a rest once no statement has come for a second: that would pass the trial, but a real database always has statements on other rows. To cap the rest: the claims could then take more than their tenth, which was the convoy.

**Test.** `starved_run_does_not_wait_out_a_long_rest` fails without the fix.

**Cost.** A reader that statements really do starve runs a few more times during a long rest.

**The trial's 88 deadlines** were not traced one by one. When its faults ended, 20 of the 1,000 oldest attempts waited for this rest, and nearly all others for records. That is the backlog of [crowded-drains-only-by-deadlines](crowded-drains-only-by-deadlines.md).
