# commit-does-not-refresh-the-session: `db.commit()` refreshes nothing

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A function adds a line, commits, and sums `order.lines`. Alone it stores 1000. Under `Database` it stores and mails 100, with no fault.

**Cause.** `_JOINED` in sqlalchemy.py overrides `expire_on_commit`, and no page says so.
See that parameter in SQLAlchemy's lib/sqlalchemy/orm/session.py.

**Fix.** The user's `expire_on_commit` is kept, except for the wrapper's own last commit. The result is made JSON while the session is open, so an expired object in it can still load. The same mistake, of taking a savepoint's release for a commit, also skipped deferred constraints, kept local settings and called `after_commit` listeners early. All four are mended in `_sessions/joined.py`. [The design](../session-functions.md#as-on-a-plain-session) has the options.

**Test.** `sdk/python/tests/session_twins.py`, which runs 400 random functions both ways. The slow story is `slow/assumptions/commit_does_not_refresh_the_session.py`.

**Cost.** One round trip for each commit, and five for each transaction after the first.
