# session-leaves-its-transaction: a refused call left its row, and another was made three times

**Fixed.** A reader of `sluice.sqlalchemy` found it.

## How it showed

A session class with its own `get_bind`, as SQLAlchemy's manual shows for replicas, committed a row and then raised. The workflow heard a refusal, and the row stayed.
A function that called `rollback` and then `commit` on `db.connection()` left a row at each run, and its call never ended.

## Cause

The session was joined to the transaction that has the key, but nothing kept it there.

## Fix

While the function runs, its connection refuses `commit` and `rollback`. A session that begins on any other connection fails before its first statement.

`COMMIT` as SQL or through the raw driver still stored a key with no answer, which left the call in doubt. `ROLLBACK` dropped the key, so what followed was made at each run. The server now stops both (`_sessions/fence.py`).

| against | tried | outcome |
| --- | --- | --- |
| `COMMIT` | a deferred trigger on the table of keys | Not built: a sound function's `SET CONSTRAINTS ALL IMMEDIATE` would fire it, and existing tables lack it |
| | a cursor `WITH HOLD` whose query raises | Chosen. A commit must fill it, so it fails and rolls back. Our own commit closes it first |
| writes after either | the driver's `BEGIN READ ONLY` | Not enough: `ROLLBACK; INSERT` in one string has no `BEGIN` |
| | the session is read-only by default, and only our transaction is not | Chosen, with the first, since a driver may say `BEGIN READ WRITE` |
| `ROLLBACK AND CHAIN`, which keeps `READ WRITE` | the session's search path is empty, and only our transaction has the real one | Chosen |

A function that has left is refused, and that refusal is stored under its key in a new transaction. A pooler in transaction mode would lend the settings to other programs, so a pooler is refused unless the user vouches for its mode.
The fence costs about ten round trips a call. **What gets past it** is code that overrides it: `CLOSE ALL` before its `COMMIT`, or a rollback, then an explicit `READ WRITE` or `AND CHAIN`, a qualified table and a commit of its own. That is as much outside its session as a second connection is.

## Test

In `sdk/python/tests/sessions.py`: two cases of `test_an_error_is_a_refusal_that_leaves_nothing`, and `test_a_session_that_picks_another_connection_is_refused_before_any_effect`. For the fence, `test_a_function_that_ends_its_transaction_is_refused_once_and_leaves_nothing` and `test_an_undo_that_commits_is_made_once`.

**The attempt to break the fence,** by a model that had not written it, found no way out by reading but those that override it. But every call failed if the engine had a `begin` listener that runs a query, since `SET TRANSACTION READ WRITE` came after that. And such a listener's `SET LOCAL search_path` was taken for the session's own. The fence's statements now precede the listeners: `test_an_engine_may_run_a_query_whenever_it_begins`.
