# absent-get-misses-a-statement: an order is both shipped and cancelled

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** Two workflows each find the other's row absent, and insert their own with an `own_rows` statement. An order is both shipped and "cancelled in time". No other program takes part.

**Cause.** `gateway/run/reach.go` names no table for a `get`.

**Fix.** The seal names the table in which its run has found no row, so the log orders it with every write there, and the preparation locks that table. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestAWriterWaitsForAPromiseThatHasFoundNoRowInItsTable`, and the slow story `slow/bookings/absent_get_misses_a_statement.py`.

**Cost.** Writers of that table wait for the call. `sluice why` names `(tables)/SERVICE/TABLE`.
