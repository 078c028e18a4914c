# absent-row-is-not-kept: a row that a booking found absent is not locked

**Open.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** A workflow finds no block on its customer, and books. Another program inserts one during the call, and misses the workflow's late write.

**Cause.** PostgreSQL has no lock for a row that does not exist, and the promise takes none in its place.

**Test.** The slow story `slow/bookings/absent_row_is_not_kept.py`.
