# widened-column-fails-an-order-for-good: widening a column fails a sound order for good

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A SQLAlchemy function meets "cached plan must not change result type". The workflow hears a refusal, though the next run succeeds.

**Cause.** `_PASSING` in `sdk/python/src/sluice/_app/keyed.py`.

**Test.** The slow story `slow/shop/widened_column_fails_an_order_for_good.py`.
