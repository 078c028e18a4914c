# level-3-statement-is-lost-unnoticed: a restored dump can silently lack statements that 0.2.0 made

**Fixed.** It is what remained of [level-3-backup-hides-a-databases-loss](level-3-backup-hides-a-databases-loss.md), and the model that fixed that found it.

**How it showed.** Under 0.2.0, a reversible or irreversible SQL statement committed after a dump. The cluster was upgraded, or restored from its backup, and the dump was restored. If the dump lacked nothing else, nothing was parked, and commits went on.

**Cause.** Level 3 kept a count for each lane, but nothing of a statement outside a lane once it was delivered. So there was no key for which a database could be asked.

**Fix.** This release opens no data of level 3. In a cluster that has been at that level, `upgrade finish` commits a marker in each database, which joins its floor. An older dump lacks the marker, and is barred until an operator has checked it.
Other clusters get no marker, since their floors are complete, and it would bar a dump that lacks nothing.

**What no marker can show.** A dump that was restored before the marker was committed. Nothing was ever stored that could tell.

**Test.** `TestWhatEarlierReleasesStoredOpensWhole`, on its paths from 0.1.0 and 0.2.0 with kills.
