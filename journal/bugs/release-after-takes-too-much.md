# release-after-takes-too-much: `release_after` rolled back writes that nothing would make again

**Fixed** before any release. Found by a model that read the code.

A cluster died during a call, and was restored from an older backup. The first sweep rolled back the prepared transaction for its age. That was all that was left of a booking which might stand.
Age alone also parted a promise's two transactions. The read locks are the older, so they could go alone, and a yes then committed the writes with no second look at the reads.

**Promise.** A promise that a restore has cut off is released only by an operator (I47). After a release, a yes makes the writes again, or is parked.

**Cause.** Each transaction was judged by its age, before the log was asked.

**Fix.** `release_after` takes only a promise whose call the log says is out, in a database that has proved its floor. It and `sluice release` take both transactions, the writes first.

**Test.** `TestReleaseAfterSparesWhatNoYesCouldMakeAgain`, and "a release takes both" in `TestEarlyWrites`.

**Cost.** `release_after` does nothing while the log is down, or once the call has its answer. `sluice release` still does, [until the apply begins](release-meets-an-apply.md).
