# commit-does-not-refresh-the-session: `db.commit()` refreshes nothing

**Open.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A function adds a line, commits, and sums `order.lines`. Alone it stores 1000. Under `Database` it stores and mails 100, with no fault.

**Cause.** `_JOINED` in sqlalchemy.py overrides `expire_on_commit`, and no page says so.
See that parameter in SQLAlchemy's lib/sqlalchemy/orm/session.py.

**A fix to try.** Keep the user's setting, except for the wrapper's own last commit.

**Test.** The slow story `slow/assumptions/commit_does_not_refresh_the_session.py`.
