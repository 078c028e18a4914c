# missing-grant-fails-orders-for-good: a missing grant or a renamed column fails orders for good

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A SQL tool's 42501, 42703 or 42P01 counts as a no. The ids can never run again. A record's read waits out a renamed column.
durable.md says that a workflow fails only if somebody says no.

**Cause.** `causeOf` in `pgdriver/failure.go` blamed the workflow for every error that it did not know. So did the driver's own complaints about a table, such as a missing key.

**Fix.** Only the errors in `pgdriver/datafaults.go` are refusals. Any other aborts the attempt, which may be tried again: see [what is a refusal](../what-is-a-refusal.md).

**Test.** `TestOnlyTheDatasOwnFaultIsARefusal` makes each error in the lane, in a statement and in a read. The slow story `slow/shop/missing_grant_fails_orders_for_good.py`.

**Cost.** A mistaken statement outside the lane is retried as in an outage, so its author hears of it later. `sluice tools check` still names most at once.

**The attempt to break it,** by a model that had not written it. 300 orders that met a missing table stopped no lane. It found [bad-search-is-tried-for-ever](bad-search-is-tried-for-ever.md) and [broken-statement-takes-every-slot](broken-statement-takes-every-slot.md).
A commit that meets a missing grant leaves no obstacle, so its order is slowed only by the growing pause. One that had first charged a card was charged and refunded 14 times in 30 s, and committed once the grant was back.
