# drain-times-out-a-neighbour: a drain that waits for one workflow's call aborts another of the same worker

**Fixed.** Found by a model that tried to break the fixes of the operator's tools.

A gateway gets SIGTERM during a call with no key, which takes 22 s. Another workflow of that worker needs 3 s, and has a timeout of 19 s. It runs past that, aborts, and is refunded.
0.3.0 commits it, and aborts the slow one. The fix of [drain-aborts-slow-keyless-call](drain-aborts-slow-keyless-call.md) names the wait as its cost, but not the abort.

**Cause.** `turnsAway` drops the stream's other requests, even a `Commit`, for as long as the slow call takes. Their attempts' deadlines run on.

**Fix.** A stream that a drain holds goes on serving the calls, notes, commits and aborts of its open attempts.

**Test.** The script `operator/drain_times_out_a_neighbour.py`.

**Cost.** A new workflow still waits for the move. So does an open one that calls a worker's function, and its deadline runs meanwhile. A call that cannot be resent [waits less](drain-times-out-a-keyless-neighbour.md).
