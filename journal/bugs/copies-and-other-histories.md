# copies-and-other-histories: a commit is confirmed by a server that cannot keep it

**Fixed.** The first two were found by a model that ran the main job under stress, and the others by reading. [Asking standbys](../asking-standbys.md) has the options.

| how it showed | cause | fix | test, in `pgdriver` |
| --- | --- | --- | --- |
| An operator made a standby anew without `pg_basebackup -R`. The gateways flapped, and confirmed orders that the healthy primary lacked | Any writable server on the same timeline passed for a restart. The copy's row "primary at ..." exempted the real primary | The row has its timeline, and exempts only on a later one. A server whose timeline has its primary elsewhere is refused (`copies.go`) | `TestACopyOfThePrimaryTakesNoCommit`, `TestAPromotedServerGoesOnBesideItsOwnCopy` |
| A primary was restored from a base backup. Its standby streamed nothing, yet commits were confirmed, and a failover lost a mailed order | The standby's position in the old history was the higher one. Marks told only timelines apart | A standby must first replay a row that names the primary's run (`hosts.go`) | `TestAStandbyThatIsAheadInAnotherHistoryConfirmsNothing` |
| A standby follows a copy that was made during this run | It has that row | Each listed standby needs a stream, from the primary or from another of them | `TestAStandbyThatFollowsACopyOfThisRunConfirmsNothing` |
| A name moves to an asynchronous standby | Only listed hosts were looked at | Commits wait while a standby is neither listed nor synchronous (`unlisted.go`) | `TestAStandbyThatIsNotListedMustBeSynchronous` |
| Sluice and a base backup are both restored to before an old primary rejoined, and that host is exempt again | Both records of its return were gone | The row has Sluice's latest restore, and exempts nobody after the next, from level 6 | `TestNoOldPrimaryIsExemptAfterSluiceHasBeenRestored` |
