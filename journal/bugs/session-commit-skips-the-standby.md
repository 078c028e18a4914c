# session-commit-skips-the-standby: a cancelled wait passes for a commit

**Open.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A watchdog cancels a function's wait for the synchronous standby. The mail goes out, and the promoted standby lacks the row.

**Cause.** sqlalchemy.py ignores COMMIT's warning.
See, in PostgreSQL's source, `SyncRepWaitForLSN` in src/backend/replication/syncrep.c.

**A fix to try.** Watch for that notice, and run again under the key, as durable.go does.

**Test.** The slow story `slow/assumptions/session_commit_skips_the_standby.py`.
