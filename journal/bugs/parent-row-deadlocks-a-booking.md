# parent-row-deadlocks-a-booking: a booked order deadlocks on a parent row

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** An order reads its warehouse, and takes stock that refers to it. An `ALTER TABLE warehouses` during the call deadlocks with the booked order for good. So does a program that locks the warehouse (`--rows`).

**Cause.** The late take updates its row twice, so its foreign key is checked again. `pgdriver/promiseapply.go` looks only at late tables.

**Fix.** Rule A of [the rules for ending promises](../ending-promises.md). An apply that stays busy is rehearsed in another session, and the nearest process in its way that waits for a promise which is being applied has its statement cancelled.

**Test.** `TestAStalledApplyFollowsItsRealBlockers`. The slow story `slow/bookings/parent_row_deadlocks_a_booking.py`.

**Cost.** Up to three rehearsals a second in a database that has a stalled apply.
