# read-record-is-not-locked: a promise does not lock a record that it has read

**Open.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** With `runtime.records` in PostgreSQL, a promise does not lock a record that it has read. Another program closes the customer, and misses the order. The guide lets it write there.

**Cause.** `catalog/promise.go` assumes that nobody does.

**A fix to try.** Lock such reads, also in `pgdriver/jointreads.go`.

**Test.** The slow story `slow/bookings/read_record_is_not_locked.py`.
