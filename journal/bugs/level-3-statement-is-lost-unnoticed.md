# level-3-statement-is-lost-unnoticed: a restored dump can silently lack statements that 0.2.0 made

**Open.** It is what remains of [level-3-backup-hides-a-databases-loss](level-3-backup-hides-a-databases-loss.md), and the model that fixed that found it.

**How it shows.** Under 0.2.0, a reversible or irreversible SQL statement commits after a dump. The cluster is upgraded, or restored from its backup, and the dump is restored. If the dump lacks nothing else, nothing is parked, and commits go on.
Any commit in that database after the upgrade ends this, since the dump then lacks that too.

**Why it is open.** Level 3 keeps a count for each lane, but nothing of a statement outside a lane once it is delivered. So a backup of 0.2.0 has no key for which a database could be asked.
To bar every database after such a restore would stop the sound ones too, and give their operators nothing to check.

**What could still be done.** An upgrade in place could read each database's newest keys, and make those its first floor. That would not help a backup, and was not built.

**Test.** `TestADatabaseThatLacksAStatementOfLevel3IsBarred`, which is expected to fail.
