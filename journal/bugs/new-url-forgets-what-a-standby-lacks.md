# new-url-forgets-what-a-standby-lacks: taking the dead primary out of the url leaves a failover's oldest losses unnamed

**Fixed.** Found by a model that tried to break the fixes of lost commits from outside.

A service accepts lost commits, and its listed standby lacks 740 of them, or 42 MiB, when the primary dies. The operator applies a `url` without the dead primary, and promotes the standby. Only 559 entries are parked, and the replay stops at "the loss reaches back further than Sluice remembers". With the old `url` all 740 are replayed.
It is a race, which showed in one of two runs with one gateway, and in all three with four.

**Promise.** The guide to services says "so that Sluice can name all that a failover loses". This breaks the part of [lost-commits-beyond-the-tail](lost-commits-beyond-the-tail.md) that is fixed.

**Cause.** By reading, `Relay.lookAtStandbys` in `relay/standbys.go` says that there are no standbys as soon as a server is reached, and `NoteReplicated` trims the tail. Unlike the word that a standby has caught up, that does not wait for the server's audit, which reads the oldest pages last.

**Fix.** A gateway says that there are no standbys only once it has audited the present server.

**Test.** `TestTheTailKeepsWhatAStandbyLackedUntilThatHasBeenAudited`, and the script of this name, which is slow and shows a race.

**Cost.** None.
