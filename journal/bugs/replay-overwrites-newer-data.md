# replay-overwrites-newer-data: a replayed put overwrites another program's newer write

**Fixed.** A model that turned the documents' admissions into scripts found it. Another program changed an address on the promoted standby. The replay put the older one over it.

**Cause.** A put that follows no read had nothing to validate.

**Fix.** An accepted verdict has a digest of each row that the intent overwrote unread. The replay stops if the row differs, even with `--inexact`. See [proving a history](../proving-a-history.md).

**Test.** `TestNoReplayOverwritesANewerWrite`, `TestSeedsOfLossesLeaveEachCommitInItsPlaceOrNamed`.

**Cost.** Eight bytes in the log for each such row. A verdict that a second relay recalled has no digests, so its replay asks. We considered comparing `xmin` with the point of the failover, but a restored dump gives every row a new one.

**The attempt to break it,** by a model that had not written it. Replayed concurrent blind puts and deletes of three hot rows in two databases, with no false stop. But a replayed add brings back a row that another program has deleted since.
