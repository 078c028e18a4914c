# lost-session-is-a-reads-no: a lost connection is a read's "no"

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** `idle_in_transaction_session_timeout` ends a read function's connection. The workflow hears a refusal, takes that for "no embargo", and books.

**Cause.** `is_passing` in _app/keyed.py misses 25P03, and `transaction_timeout`'s 25P04. `Database.read` makes all else a refusal.
See, in PostgreSQL's source, src/backend/utils/errcodes.txt; SQLAlchemy's `DBAPIError.connection_invalidated`.

**Fix.** It was mended by [the fence around a session](session-leaves-its-transaction.md). A read is refused only once its savepoint has been taken back, which fails on a lost connection.

**Test.** The slow story `slow/assumptions/lost_session_is_a_reads_no.py`.
