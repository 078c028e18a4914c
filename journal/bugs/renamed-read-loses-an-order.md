# renamed-read-loses-an-order: a renamed read parks a booked order, and `done` loses it

**Open.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** `config apply` renames a SQL read tool during a call. The booked order is parked, and "only its late writes may be missing". That is false. After `done` it is committed and mailed, with no order row.

**Cause.** `catalog/terms.go` gives reads no route. The apply is revoked before its early commit (`pgdriver/promiseapply.go`), and `done` rolls that back.

**A fix to try.** Bind no early step in an apply. Let `done` commit what is prepared.

**Test.** The slow story `slow/bookings/renamed_read_loses_an_order.py`.
