# two-bookings-deadlock-with-two-programs: two bookings and another program deadlock for ever

**Fixed.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** Both carriers have said yes. Each booking waits for a transaction that waits for the other booking. Nothing is cancelled or parked. `sluice why` blames the carrier.
It takes one database, and late writes in two different tables.

**Cause.** `deadlockedSQL` in `early/waiters.go` follows waits only for one promise's locks.

**Fix.** That of [parent-row-deadlocks-a-booking](parent-row-deadlocks-a-booking.md), which follows waits for any promise whose apply has begun.

**Test.** `TestAStalledApplyFollowsItsRealBlockers`. The slow story `slow/record/two_bookings_deadlock_with_two_programs.py`.

**Cost.** Both programs may be cancelled where one would do.
