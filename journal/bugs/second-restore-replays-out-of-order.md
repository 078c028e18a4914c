# second-restore-replays-out-of-order: after two restores, a replay applies the newer commits first

**Fixed.** A model that tested the databases from outside found it. A backup was restored, and then an older one. The replay stored "cancelled" and then "paid", and reported success.

**Cause.** The replay's queue was in the order in which audits had named the losses.

**Fix.** The queue is in the order of the tail, and an entry keeps its place through any replay. One that had its number before an older loss was named is not applied under it. A replay also checks, in each transaction, that the database has lost nothing since its audit. See [proving a history](../proving-a-history.md).

**Test.** The script `replay_keeps_the_order_of_commits`, `TestSeedsOfLossesLeaveEachCommitInItsPlaceOrNamed`.

**Cost.** Eight bytes for each lost entry.

**The attempt to break it,** by a model that had not written it. Restored the same dumps of two databases again after a replay of about 330 entries, and replayed again. The rows were exact both times.
