# session-snapshot-precedes-the-lock: the snapshot precedes the function's lock

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** At REPEATABLE READ, code that starts with `LOCK TABLE` sells the last seat twice.

**Cause.** `_CLAIM` in _app/keyed.py runs first.
See, in PostgreSQL's source, doc/src/sgml/ref/lock.sgml.

**Fix.** At REPEATABLE READ and above, a `LOCK` that gains a lock has the call begin again, with that lock before the key's query. A second transaction of the session would get no new snapshot, so it may only reload rows that the call has written. Anything else is refused, with no effect. [The design](../session-functions.md#as-on-a-plain-session) has the options.

**Test.** `test_a_tables_lock_precedes_the_snapshot` in `sdk/python/tests/session_faults.py`, and `sdk/python/tests/session_twins.py`, which runs 400 random functions both ways. The slow story is `slow/assumptions/session_snapshot_precedes_the_lock.py`.

**Cost.** Such a function runs twice, and holds its table from the start of the second run. One that goes on after `commit` or `rollback` at those levels must be changed.
