# missing-grant-fails-orders-for-good: a missing grant or a renamed column fails orders for good

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A SQL tool's 42501, 42703 or 42P01 counts as a no. The ids can never run again. A record's read waits out a renamed column.
durable.md says that a workflow fails only if somebody says no.

**Cause.** The default of `causeOf` in `pgdriver/failure.go`.

**Test.** The slow story `slow/shop/missing_grant_fails_orders_for_good.py`.
