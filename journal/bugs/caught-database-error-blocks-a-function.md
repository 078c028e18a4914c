# caught-database-error-blocks-a-function: a caught database error blocks a function's resources

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A function catches `IntegrityError` from `db.execute`, and returns. Nothing was written. Sluice runs it "until it returns", and that customer's next call times out. sqlalchemy.md promises a refusal.

**Cause.** `refuse` in `sdk/python/src/sluice/_app/keyed.py` raises on the invalid savepoint.

**Fix.** It was mended by [the fence around a session](session-leaves-its-transaction.md). The function is now refused, and its refusal is stored in a new transaction.

**Test.** The slow story `slow/shop/caught_database_error_blocks_a_function.py`.
