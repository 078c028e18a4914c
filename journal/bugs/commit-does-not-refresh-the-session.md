# commit-does-not-refresh-the-session: `db.commit()` refreshes nothing

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A function adds a line, commits, and sums `order.lines`. Alone it stores 1000. Under `Database` it stores and mails 100, with no fault.

**Cause.** `_JOINED` in sqlalchemy.py overrides `expire_on_commit`, and no page says so.
See that parameter in SQLAlchemy's lib/sqlalchemy/orm/session.py.

**Fix.** The user's `expire_on_commit` is kept, except for the wrapper's own last commit. The result is made JSON while the session is open, so an expired object in it can still load. The same mistake, of taking a savepoint's release for a commit, also skipped deferred constraints, kept local settings and called `after_commit` listeners early. All four are mended in `_sessions/joined.py`. [The design](../session-functions.md#as-on-a-plain-session) has the options.

**Test.** `sdk/python/tests/session_twins.py`, which runs 400 random functions both ways. The slow story is `slow/assumptions/commit_does_not_refresh_the_session.py`.

**Cost.** One round trip for each commit, and five for each transaction after the first.

**The attempt to break it** ran 22 common idioms both ways, with psycopg, psycopg2, asyncpg and pg8000. At READ COMMITTED none gave another value. At REPEATABLE READ a second transaction was refused, as the guide says.
It found [upgrade-parks-a-sessions-undo](upgrade-parks-a-sessions-undo.md). And pg8000 was taken for a pooler, since the SDK did not know where that driver keeps its session's id (`test_pg8000_is_not_taken_for_a_pooler`).
A function that catches a `TypeError` or an `AttributeError`, and raises its own `ValueError`, is now run again for ever, where 0.5.0 refused the call. That follows from the guide's rule for a fault that is being handled, so it stays, and the upgrade's steps name it.
