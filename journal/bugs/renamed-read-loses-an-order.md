# renamed-read-loses-an-order: a renamed read parks a booked order, and `done` loses it

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** `config apply` renames a SQL read tool during a call. The booked order is parked, and "only its late writes may be missing". That is false. After `done` it is committed and mailed, with no order row.

**Cause.** `catalog/terms.go` gives reads no route. The apply is revoked before its early commit (`pgdriver/promiseapply.go`), and `done` rolls that back.

**Fix.** Rule D of [the rules for ending promises](../ending-promises.md). An early step whose tool is gone no longer revokes the apply, since its prepared transaction commits by name. Only if that is gone too is the promise parked, with nothing made.

**Test.** `TestABookingOutlivesTheNameOfItsRead`. The slow story `slow/bookings/renamed_read_loses_an_order.py`.

**Cost.** None.
