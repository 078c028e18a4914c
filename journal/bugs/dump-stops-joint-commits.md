# dump-stops-joint-commits: a long snapshot in one database has joint commits wait for seconds

**Fixed.** Found at b9791818 by a model that tested the core from outside. No release had it.

**How it showed.** While `pg_dump` or a long report held a snapshot of a busy database, commits that used a second database took 2 to 18 s in place of 0.3 s. Those that used only the first went on.

**Cause.** A lane whose database is ailing takes no joint intent. `isAiling` took any text in the lane's `trouble` for a failure. But a report that has verdicts also puts its hint there, on why they were slow. So a joint seal waited until the busy lane was empty.

**Fix.** It goes by `failing_us`, which is set only by a report with no verdicts, or by a failed probe.

**Test.** The script `slow_lane_is_not_ailing`.

**Cost.** None. The rule is in force only from level 7.
