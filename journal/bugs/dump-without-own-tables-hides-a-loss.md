# dump-without-own-tables-hides-a-loss: a loss is not named, and statements hang, if the restored dump lacks Sluice's tables

**Open.** Found by a model that tried to break the fixes of lost commits from outside.

Ann takes a seat by a reversible statement. The operator drops the schema, and restores a dump that has only the user's tables, as one from before Sluice's first use has. Nothing is parked, `sluice replay` finds "nothing to replay", and each statement retries on "function sluice_unexpected() does not exist". A commit through the lane does get such a loss named.

**Promise.** D14e. The guide to services says that Sluice notices a loss "at the database's next use, or within about a second".

**Cause.** `Driver.Prove` in `pgdriver/floor.go` takes missing tables for a restore that is under way, and so never asks for an audit. A statement's proof fails with 42883, and `Driver.failed` has the tables made again only after 42P01. 341ee262 does the same. 0.3.0 also hangs there, on 42P01.

**Proposed rule.** Any request that misses one of Sluice's own objects has them made again, and has the database audited.
