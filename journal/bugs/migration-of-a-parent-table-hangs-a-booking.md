# migration-of-a-parent-table-hangs-a-booking: a booked order and another program deadlock for good

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** `stock` refers to `products`. During a booking, `ALTER TABLE products ADD COLUMN` waits for the promise's read locks. The late write's foreign key check waits behind it. Reads of `products` hang too. Nothing is parked. A web transaction that locks the product and then updates the customer also hangs. In the busy shop the migration was cancelled instead.

**Cause.** `breakDeadlock` in `pgdriver/promiseapply.go` looks only at the late rows' own tables.

**Fix.** That of [parent-row-deadlocks-a-booking](parent-row-deadlocks-a-booking.md).

**Test.** `TestAStalledApplyFollowsItsRealBlockers`. The slow story `slow/shop/migration_of_a_parent_table_hangs_a_booking.py`.

**Cost.** The migration is cancelled, and must be run again.
