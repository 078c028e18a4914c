# replay-waits-for-a-refused-promise: a replay waits for Sluice's own transaction

**Fixed.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** A base backup has a prepared promise that was later refused. The replay waits for its lock, and blames another program. The database stays barred until `sluice release`. This also came by itself under load.

**Cause.** Such a release is not named as lost, and `EndReadLocks` in `early/receipts.go` leaves prepared writes.

**Fix.** Rule E of [the rules for ending promises](../ending-promises.md). A busy replay rolls back each promise that has ended or is being released. The log leaves out those whose applies are lost, so the replay still commits their very writes.

**Test.** `TestAReplayRollsBackARefusedPromiseAndCommitsABookedOne`. The slow story `slow/operator/replay_waits_for_a_refused_promise.py`.

**Cost.** None.
