# absent-get-misses-a-statement: an order is both shipped and cancelled

**Open.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** Two workflows each find the other's row absent, and insert their own with an `own_rows` statement. An order is both shipped and "cancelled in time". No other program takes part.

**Cause.** `gateway/run/reach.go` names no table for a `get`.

**A fix to try.** Have an absent read conflict with statements that insert into its table.

**Test.** The slow story `slow/bookings/absent_get_misses_a_statement.py`.
