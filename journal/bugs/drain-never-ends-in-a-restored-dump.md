# drain-never-ends-in-a-restored-dump: the documented migration hangs on a restored dump

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A dump taken during a booking keeps its promise. On a staging copy `drain_promises()` then waits for ever, and says nothing. No page covers copies.

**Cause.** Its loop in `pgdriver/guard.sql`.

**Test.** The slow story `slow/shop/drain_never_ends_in_a_restored_dump.py`.
