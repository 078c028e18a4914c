# large-result-loses-its-writes: a large result loses an irreversible function's writes

**Open.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** A `shop.irreversible` function inserts 8,000 invoices and returns their ids, which are over 256 KiB. Its SQL transaction is rolled back, but Sluice counts the call as done.
There are no invoices, and the mail that follows goes out. Nothing is owed or parked. The worker logs only that the result is too large.

**Cause.** `change` in sdk/python/src/sluice/sqlalchemy.py calls `done` before the commit, and lets its `ResultLost` through. `_failed` in sdk/python/src/sluice/_worker/host.py takes that error to mean that the function has taken effect.

**Test.** The slow story `slow/field/large_result_loses_its_writes.py`.
