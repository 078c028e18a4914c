# waiters-stop-all-bookings: one program's retries stop unrelated bookings

**Open.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** One call has no answer, and a program retries a write to a table that it has read. Of 70 unrelated orders, 3 are booked. With one waiter, 62 are.

**Cause.** Each waiter gets its own turn (`pgdriver/early/waiters.go`).

**A fix to try.** One turn a minute for each database.

**Test.** The slow story `slow/bookings/waiters_stop_all_bookings.py`.
