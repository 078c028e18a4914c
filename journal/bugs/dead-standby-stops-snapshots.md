# dead-standby-stops-snapshots: a report waits for a stopped standby that has every commit

**Open.** Found by a model that tried to break the fix of [run-sees-a-write-that-aborts](run-sees-a-write-that-aborts.md). 0693ddee does not have it. It costs only time.

**How it showed.** A quiet database's last commit is confirmed, and a few seconds later its listed standby stops. A snapshot then waits for that standby, although the manual says that reads do so only once a commit is waiting.

**Cause.** `awaitSight` in `pgdriver/sight.go` knows only what an earlier *read* of the same gateway has found on the standbys. A confirmed commit tells it nothing.

**A fix to try.** Let a read pass if its lanes stand where the log has confirmed them. To take a sight each second would be less work, but would miss the last second's commits and a gateway that has just started.

**Test.** The slow story `slow/record/dead_standby_stops_snapshots.py`.
