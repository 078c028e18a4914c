# large-result-loses-its-writes: a large result loses an irreversible function's writes

**Fixed.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** A `shop.irreversible` function inserts 8,000 invoices and returns their ids, which are over 256 KiB. Its SQL transaction is rolled back, but Sluice counts the call as done.
There are no invoices, and the mail that follows goes out. Nothing is owed or parked. The worker logs only that the result is too large.

**Cause.** The wrapper checked the result's size before its commit, and let `ResultLost` through. To the worker that error means that the function has taken effect.

**Fix.** One class now says what is known of a change (`_sessions/calls.py`). Before its COMMIT is sent, every error leaves it as a stored refusal or as `Retry`. After that, every error is "unknown". An owed call commits with a result of any size, as on a plain session. A reversible or deciding call, whose workflow needs the result, is refused with no effect.

**Test.** `test_an_owed_call_commits_with_a_result_that_is_too_large_to_send` in `sdk/python/tests/session_faults.py`. The slow story is `slow/field/large_result_loses_its_writes.py`.

**Cost.** The table of keys stores the whole result.
