# lost-commits-beyond-the-tail: a loss of over 32 MiB of commits cannot be named

**Open.** A model that read the documents found it. The tail is bounded, so the oldest workflows of a larger loss stay charged and mailed, with no rows and no name.

**What is fixed.** A listed standby now lacks no confirmed commit, so by default no failover reaches beyond the tail. An older loss is never silent: the floor outlasts the tail, also in a participant,
and the entry that stands for the loss bars the database and comes first in the replay. `TestByDefaultNothingIsConfirmedThatAStandbyLacks` and the script `loss_reaches_beyond_the_tail` test this.

**What is left.** With `accept_lost_commits`, or after the restore of an old backup, the older workflows are counted and not named. No bounded log can name all that an arbitrarily old backup lacks.
For a standby, commits could wait once its lag nears the bound. We did not build that, since it would stop a service that has asked not to wait for a dead standby.
`TestEveryLostCommitIsNamed` shows the bug, and is expected to fail.
