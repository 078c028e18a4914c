# lagging-standby-stops-joint-commits: no order commits again while a standby lags

**Fixed,** from level 6. Found by a model that ran the main job under stress.

With a standby 3 s behind, orders commit. Once a commit has met a restart of the other database, none does for as long as the lag lasts.

**Cause.** `TendLanes` moved a lane that awaited a participant after each `relay_lease`, which is 2 s. `Finish` waits for the standby, so its report always came under an old grant.

**Fix.** Each grant lasts as long as all the earlier ones, up to a minute. That needs no new state, since the lane already keeps when the wait began.
Heeding an old grant's report would be quicker, but that report may be an old primary's.

**Cost.** If a participant returns from a long outage, and only the lane's present gateway cannot reach it, the lane takes up to a minute to move.

**Test.** The script `slow_participant_outlasts_a_grant` in `internal/txn`.
