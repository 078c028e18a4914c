# widened-column-fails-an-order-for-good: widening a column fails a sound order for good

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A SQLAlchemy function meets "cached plan must not change result type". The workflow hears a refusal, though the next run succeeds.

**Cause.** `_PASSING` in `sdk/python/src/sluice/_app/keyed.py`.

**Fix.** The server's 0A000 is not the data's fault, so the call runs again. See [lost-session-is-a-reads-no](lost-session-is-a-reads-no.md).

**Test.** `test_a_fault_is_no_refusal` in `sdk/python/tests/session_faults.py`. The slow story is `slow/shop/widened_column_fails_an_order_for_good.py`.

**Cost.** That call waits a second.
