# session-commit-skips-the-standby: a cancelled wait passes for a commit

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A watchdog cancels a function's wait for the synchronous standby. The mail goes out, and the promoted standby lacks the row.

**Cause.** sqlalchemy.py ignores COMMIT's warning.
See, in PostgreSQL's source, `SyncRepWaitForLSN` in src/backend/replication/syncrep.c.

**Fix.** The SDK follows the gateway's rule for a url with one host (`_sessions/standbys.py`).

- The warning makes the call unanswered. It runs again, finds its key, and commits a write of its own, whose wait covers the first. That second commit now also turns `synchronous_commit = off` into `on`. A function's own `client_min_messages` and `synchronous_commit` end before the commit.
- A change waits, before any effect, while the primary has a standby that its commits do not wait for. It asks again after the commit. Before, a failover to an asynchronous standby lost confirmed calls in silence.

**Rejected.** To wait until `pg_stat_replication` shows the commit at each asynchronous standby. That needs `pg_read_all_stats`, and a standby that is cut off leaves that view after a minute, so the set-up would seem safe until the fault that it is for.
`accept_lost_commits=True` is the gateway's setting of that name, for a standby that is never promoted.

**Test.** `test_a_commit_whose_wait_for_the_standby_is_cancelled_is_not_done` and `test_a_change_waits_while_a_standby_could_lack_it` in `sdk/python/tests/session_faults.py`. They also passed once with psycopg2 and asyncpg, which CI does not install. The slow story is `slow/assumptions/session_commit_skips_the_standby.py`.

**Cost.** Two round trips for each change. Beside an asynchronous standby, changes wait until it is made synchronous or the setting is given.
