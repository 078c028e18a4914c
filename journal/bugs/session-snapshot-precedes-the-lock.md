# session-snapshot-precedes-the-lock: the snapshot precedes the function's lock

**Open.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** At REPEATABLE READ, code that starts with `LOCK TABLE` sells the last seat twice.

**Cause.** `_CLAIM` in _app/keyed.py runs first.
See, in PostgreSQL's source, doc/src/sgml/ref/lock.sgml.

**A fix to try.** Refuse that level, or state the condition. `db.commit()` gives no new snapshot either.

**Test.** The slow story `slow/assumptions/session_snapshot_precedes_the_lock.py`.
