# renamed-cluster-forgets-lost-commits: a backup that is restored under a new name forgets lost commits

**Open.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** A backup and an older dump are restored elsewhere, under another name, and the operator applies the same file as Sluice advises. Five commits that the dump lacks stay `COMMITTED`, and nothing is parked. Under the old name all five are replayed.

**Cause.** `noteTimeline` in `txn/lost.go` calls `forgetLosses` for any new name, since it takes the databases for other ones. The advice in `gateway/copy.go` says the opposite.

**A fix to try.** Forget only the databases whose `url` the first applied file changes, or none.

**Test.** The slow story `slow/operator/renamed_cluster_forgets_lost_commits.py`.
