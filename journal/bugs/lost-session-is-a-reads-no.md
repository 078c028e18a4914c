# lost-session-is-a-reads-no: a lost connection is a read's "no"

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** `idle_in_transaction_session_timeout` ends a read function's connection. The workflow hears a refusal, takes that for "no embargo", and books.

**Cause.** The SDK listed the SQLSTATEs that are worth another run, and took every other exception for a refusal. The list lacked 25P03.

**Fix.** The list is turned round (`_sessions/errors.py`). A database's error is a refusal only if it is the data's own fault, by the list that the gateway uses. An exception that was raised while a fault was handled is that fault, even with `from None`, unless it is `Refused`.
The same holds for `OSError`, and for the exceptions of a bug, such as `AttributeError`. A read that has a bug, or tries to write, fails. A change is rolled back and run again.

**Test.** `test_a_fault_is_no_refusal`, `test_a_bug_is_no_refusal` and `test_a_deliberate_no_is_a_refusal` in `sdk/python/tests/session_faults.py`. The slow story is `slow/assumptions/lost_session_is_a_reads_no.py`.

**Cost.** A misspelled table is no longer refused at once. The worker logs it each second, until the call gives up.
