# autovacuum-stops-bookings: autovacuum stops bookings that read its table

**Fixed.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** While autovacuum works on the prices, no order that reads a price with SQL and books a carrier commits. None of five did in 70 s. Another program got the same lock in 1.0 s.

**Cause.** `lockTables` in internal/gateway/driver/pgdriver/promisereads.go asks for `SHARE` under the 250 ms `quickLimit` of internal/gateway/driver/pgdriver/budget.go. PostgreSQL cancels autovacuum only after a wait of a second. The limit that ends the wait is `statement_timeout`, and not `lock_timeout`.

**Fix.** That of [autovacuum-shuts-out-bookings](autovacuum-shuts-out-bookings.md).

**Test.** The slow story `slow/field/autovacuum_stops_bookings.py`.
