# restore-returns-to-a-retired-database: the runbook opens a restored cluster with the backup's configuration

**Fixed.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** A database had moved since the backup. After a restore by the runbook, new orders were confirmed into the old one.

**Cause.** No step applied the newer file. The cluster cannot know that there is one.

**Fix.** That is now the first step, before any resend, and the help of `sluice open` has it too.

**Test.** The slow story `slow/operator/restore_returns_to_a_retired_database.py`, which follows the runbook.

**Cost.** None.
