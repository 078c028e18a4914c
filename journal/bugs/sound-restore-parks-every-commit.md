# sound-restore-parks-every-commit: an audit in the middle of a restore parks commits that the dump has

**Fixed.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** One order arrived while a dump with all 200 commits was loading. All 200 were parked as lost, and the database stayed barred.

**Cause.** The order's failed proof started an audit, which took a missing or empty table for no commits.

**Fix.** An audit reads Sluice's tables between two checks that no restore is under way, and otherwise tries again. Missing tables count only once they are known to be left out.

**Test.** `TestAnAuditWaitsForARestore`.

**Cost.** Dropped tables are reported a second later.

**The attempt to break it** ran seven restores under about 680 submissions, on PostgreSQL 15 and on 18: with `--clean` or into a new database, and with `-j4` or `--single-transaction`. Each restore succeeded, and after the replays every submission had committed, with the right rows.
