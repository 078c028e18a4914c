# session-leaves-its-transaction: a refused call left its row, and another was made three times

**Fixed.** A reader of `sluice.sqlalchemy` found it.

## How it showed

A session class with its own `get_bind`, as SQLAlchemy's manual shows for replicas, committed a row and then raised. The workflow heard a refusal, and the row stayed.
A function that called `rollback` and then `commit` on `db.connection()` left a row at each run, and its call never ended.

## Cause

The session was joined to the transaction that has the key, but nothing kept it there.

## Fix

While the function runs, its connection refuses `commit` and `rollback`. A session that begins on any other connection fails before its first statement.
`COMMIT` as SQL or through the raw driver cannot be stopped in that way, and the guide says so.

## Test

In `sdk/python/tests/sessions.py`: two cases of `test_an_error_is_a_refusal_that_leaves_nothing`, and `test_a_session_that_picks_another_connection_is_refused_before_any_effect`.
