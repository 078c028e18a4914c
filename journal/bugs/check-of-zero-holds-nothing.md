# check-of-zero-holds-nothing: a check of `min = 0` reserves nothing

**Open.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** A check of `min = 0` holds no units. Another workflow or program overdraws the account during the call. The booking stands, and its order is parked.

**Cause.** `pgdriver/promise.go` holds 0, and `pgdriver/held.go` binds only rows that hold more.

**A fix to try.** Make a bounded step early unless a constraint keeps its bound.

**Test.** The slow story `slow/bookings/check_of_zero_holds_nothing.py`.
