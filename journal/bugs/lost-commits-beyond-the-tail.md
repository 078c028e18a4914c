# lost-commits-beyond-the-tail: a loss of over 32 MiB of commits cannot be named

**Open.** A model that read the documents found it. The tail is bounded, so the oldest workflows of a larger loss stay charged and mailed, with no rows and no name.

**What is fixed.** A listed standby now lacks no confirmed commit, so by default no failover reaches beyond the tail. An older loss is never silent: the floor outlasts the tail, also in a participant,
and the entry that stands for the loss bars the database and comes first in the replay. `TestByDefaultNothingIsConfirmedThatAStandbyLacks` and the script `loss_reaches_beyond_the_tail` test this.

With `accept_lost_commits`, all that a listed standby lacks is named too (`txn/losses/standbys.go`). Gateways tell the log how much of the tail the standbys have, and the tail keeps the rest beyond its bounds. Once that is 48 MiB, commits wait.
To wait alone would not do, since other databases' commits and the clock also push entries out. `TestTheTailKeepsWhatAStandbyMayLack` and `TestAllThatAListedStandbyLacksIsNamedHoweverFarItLags` test it.

**Cost.** A service that accepts lost commits stops after 48 MiB of them, until its dead standby is mended or taken out of `url`. The count is by pages, which other databases share, so it can stop sooner.
Each replica may hold that much more for each such database. While a database with standbys commits, each gateway logs one command a second.

**What is left.** After the restore of an older backup, the older workflows are counted and not named. So they are after a failover to a standby that Sluice cannot see: one behind a moving name, or whose primary tells no timeline.

No bounded store can name them. Let n workflows commit after a backup, with ids of b bits that their callers chose freely. After the restore the database has nothing of them. So Sluice's own state must tell 2^(nb) histories apart, which takes nb bits, and n has no bound.
Nor can commits wait for the next backup, as they do for a standby, since an operator may restore any earlier one. Only an archive that grows for ever would do, and the database's own WAL archive is that.

**An attempt,** in 00dd6263. A page that left the tail's bounds lost only its steps, and kept the names of its entries. `TestEveryLostCommitIsNamed` then passed, and `TestTheTailIsBoundedAndKnowsWhatItHasForgotten` failed.
Of a commit of 303 bytes with an id of 32, 49 bytes stayed for good. At 3,000 commits a second that is 12.7 GB a day, in every replica and every backup, so it was taken back. Any bound on the names would only move the limit, about sixfold for as much memory again.

`TestEveryLostCommitIsNamed` shows the limit, and is expected to fail.

**The attempt to break it,** by a model that had not written it. A failover that lost 42 MiB had all 740 commits named and replayed. Broken if the dead primary first leaves the url: new-url-forgets-what-a-standby-lacks.
