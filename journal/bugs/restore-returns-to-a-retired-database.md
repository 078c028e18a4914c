# restore-returns-to-a-retired-database: after a restore, orders are confirmed into a database that has been replaced

**Open.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** A restore also takes the configuration back. If a database has moved since, and the old one still runs, new orders are confirmed into the old one.

**Cause.** No step of the runbook up to `sluice open` applies the newer file.

**A fix to try.** Add that step before `resend`, and to the help of `sluice open`.

**Test.** The slow story `slow/operator/restore_returns_to_a_retired_database.py`.
