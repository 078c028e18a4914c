# standbys-are-miscounted: the first checks of copies and unlisted standbys had gaps

**Fixed.** A reader who had not written [those checks](../asking-standbys.md) found these, and played each on real servers. None was in a release.

| how it showed | cause | fix | test, in `pgdriver` |
| --- | --- | --- | --- |
| Two names in the `url` led to one standby. A second, asynchronous one went unnoticed | Hosts were counted, and not servers | A standby counts once, by its start | `TestAStandbyWithTwoNamesCountsOnce` |
| A standby that followed a copy confirmed commits, as long as `pg_receivewal` or another standby streamed from the primary | One stream of any kind was enough | Each listed standby needs a standby's stream, from the primary or from another listed one | `TestAStandbyThatFollowsACopyOfThisRunConfirmsNothing`, `TestAStandbyMayStreamFromAnother` |
| After a major upgrade, the first promoted standby was refused as a copy, until the `url` changed | `pg_upgrade` goes back to timeline 1, and keeps the row that puts timeline 2 at the old primary | A primary's new row deletes its rows of later timelines | `TestAFailoverFollowsAMajorUpgrade` |
| A role with only `pg_read_all_data` could read nothing through a `url` with several hosts | Each proof tried to write the row of the run | A proof does without it. A commit still writes it | `TestARoleThatCannotWriteNotesMayRead` |
| A backup under a name of its own stopped commits, and the advice was to list it. A lagging standby that was taken out of the `url`, as advised, still stopped them | The advice did not fit | The first names `pg_read_all_stats`, and the second says to end the stream | `TestBackupsAndSubscribersAreNoStandbys` |
