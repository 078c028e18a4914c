# waiters-stop-all-bookings: one program's retries stop unrelated bookings

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** One call has no answer, and a program retries a write to a table that it has read. Of 70 unrelated orders, 3 are booked. With one waiter, 62 are.

**Cause.** Each waiter gets its own turn (`pgdriver/early/waiters.go`).

**Fix.** All turns in a database share 10 s of each minute. One turn a minute would have made a second program wait for that long after a turn of a moment.

**Test.** `TestAllWaitersShareOneAllowanceOfTurns`. The slow story `slow/bookings/waiters_stop_all_bookings.py`.

**Cost.** None.
