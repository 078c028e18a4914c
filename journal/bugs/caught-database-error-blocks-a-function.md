# caught-database-error-blocks-a-function: a caught database error blocks a function's resources

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A function catches `IntegrityError` from `db.execute`, and returns. Nothing was written. Sluice runs it "until it returns", and that customer's next call times out. sqlalchemy.md promises a refusal.

**Cause.** The server had aborted the session's savepoint, so its release failed, and so did every later statement of the wrapper.

**Fix.** A commit after a caught error rolls back, as on a plain session, and the function's result stands. If that would drop an earlier write, the call is refused instead: a plain session loses it in silence, but here an undo would take back what was never made. If the caught error was not the data's fault, the call runs again.

**Test.** `test_a_caught_error_is_refused_only_if_it_has_cost_a_write` in `sdk/python/tests/session_faults.py`, and `sdk/python/tests/session_twins.py`, which runs 400 random functions both ways. The slow story is `slow/shop/caught_database_error_blocks_a_function.py`.

**Cost.** None.
