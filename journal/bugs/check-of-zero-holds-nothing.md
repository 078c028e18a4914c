# check-of-zero-holds-nothing: a check of `min = 0` reserves nothing

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** A check of `min = 0` holds no units. Another workflow or program overdraws the account during the call. The booking stands, and its order is parked.

**Cause.** `pgdriver/promise.go` holds 0, and `pgdriver/held.go` binds only rows that hold more.

**Fix.** A minimum that holds no units is late only if a check of the whole table keeps it. Otherwise the first pass says so, and the gateway seals again with that collection early. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestABoundIsLateOnlyWhileAConstraintKeepsIt`, and the slow story `slow/bookings/check_of_zero_holds_nothing.py`.

**Cost.** One more seal, and the row's writers wait for the call.
